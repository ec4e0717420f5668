-- Every function of the dialect, at least once.
SELECT coalesce(NULL, 1, 2.5), nullif(1, 1.5), nullif('a', 'a'), if(false, 1), greatest(1, NULL), least(1, 2.5), typeof(1.5), typeof(ARRAY['ab']), ROW(1, 'a')[2];
SELECT abs(-1), abs(-1.5), abs(-1e0), sign(-2), sign(1.5), sign(-0.5e0), ceil(1), ceiling(1.5), floor(-0.5), floor(1.5e0), mod(5.5, 2);
SELECT round(15, -1), round(1.55), round(1.55, 1), round(2.5e0), round(1.005e0, 2), round(REAL '1.5'), truncate(5), truncate(1.55), truncate(1.55, 1), truncate(-1.5e0);
SELECT power(2, 0.5), pow(2, 3), sqrt(-1), cbrt(8), exp(1), ln(0), log10(1000), log2(8), log(2, 8), degrees(1), radians(90), pi(), e();
SELECT sin(1), cos(1), tan(1), asin(2), acos(1), atan(1), atan2(1, 2), sinh(1), cosh(1), tanh(1), nan(), infinity(), is_nan(nan()), is_infinite(1e0 / 0), is_finite(nan());
SELECT random() < 1, rand(5) BETWEEN 0 AND 4, random(3, 5) BETWEEN 3 AND 4, length(CAST(uuid() AS varchar)), width_bucket(3, 0, 10, 5), width_bucket(3, ARRAY[1, 3, 5]), to_base(-255, 16), from_base('ff', 16);
SELECT bitwise_and(6, 3), bitwise_or(6, 3), bitwise_xor(6, 3), bitwise_not(6), bitwise_left_shift(1, 31), bitwise_right_shift(-8, 1), bitwise_right_shift_arithmetic(-8, 1), bit_count(-1, 8);
SELECT great_circle_distance(51.95, 4.14, 31.23, 121.49), ST_Distance(ST_Point(1, 2), ST_Point(3, 4)), ST_X(ST_Point(1, 2)), ST_Y(ST_Point(1, 2)),
       ST_Distance(to_spherical_geography(ST_Point(1, 2)), to_spherical_geography(ST_Point(3, 4)));
SELECT length('añb'), length(X'0102'), lower('İA'), upper('straße'), concat('a', 'b', NULL), X'01' || X'02', concat_ws('-', 'a', NULL, 'b'), concat_ws('-', ARRAY['a', 'b']);
SELECT substr('abcdef', -2), substr('abcdef', 0, 2), substring('abcdef', 2, 3), substr(X'010203', 2), trim(' a '), trim('xax', 'x'), ltrim('xa', 'x'), rtrim('a '), trim(LEADING 'x' FROM 'xax');
SELECT lpad('a', 4, 'xy'), rpad('abc', 2, 'x'), replace('ab', '', '-'), replace('abc', 'b'), translate('abc', 'ab', 'x'), reverse('abc'), strpos('abab', 'b'), strpos('abab', 'b', -1), position('b' IN 'ab'), starts_with('ab', 'a');
SELECT split('a,b,c', ',', 2), split_part('a-b', '-', 3), split_part('abc', '', 2), split_to_map('a=1,b=2', ',', '='), split_to_multimap('a=1,a=2', ',', '='), chr(228), codepoint('a'), levenshtein_distance('abc', 'b'), hamming_distance('abc', 'abd');
SELECT normalize('é', NFD), normalize('é'), format('%s %,d %05.1f %-4s| %2$x %% %b', 1e10, 1234567, 2.25, 'a', NULL), format('%(,.2f %+d %s', -1234.5, 1, DATE '2026-01-02'), format_number(1234567), human_readable_seconds(100000);
SELECT regexp_like('a b', '\bb'), regexp_count('a1b22', '\d+'), regexp_position('a1', '\d'), regexp_extract('AB-12', '(\w+)-(\d+)', 2), regexp_extract_all('a1b22', '\d+'), regexp_split('a1b22', '\d+'),
       regexp_replace('+31 (10) 555', '[^0-9]'), regexp_replace('AB-12', '(?<x>\w+)-(\d+)', '$2\$${x}'), regexp_replace('new york', '(\w)(\w*)', x -> upper(x[1]) || x[2]);
SELECT to_utf8('é'), from_utf8(X'C3A9'), to_hex(X'0a'), from_hex('0A'), to_base64(X'fbff'), from_base64('+/8='), to_base64url(X'fbff'), from_base64url('-_8'), to_big_endian_64(1), to_big_endian_32(-2),
       from_big_endian_64(xxhash64(to_utf8('a'))), from_big_endian_32(X'FFFFFFFE'), md5(X'61'), sha1(X'61'), sha256(X'61'), sha512(X'61'), crc32(X'61');
SELECT url_encode('a b&é'), url_decode('a+b%26'), url_extract_protocol(url), url_extract_host(url), url_extract_port(url), url_extract_path(url), url_extract_query(url), url_extract_fragment(url), url_extract_parameter(url, 'y')
FROM (SELECT DISTINCT url FROM samples) ORDER BY url;
SELECT typeof(current_timestamp), typeof(now()), typeof(current_timestamp(6)), typeof(localtimestamp), typeof(localtime), current_date > DATE '2020-01-01', current_timezone(), current_user, current_catalog, current_schema, regexp_extract(version(), '\d+');
SELECT year(t), quarter(t), month(t), week(t), week_of_year(t), year_of_week(t), yow(t), day(t), day_of_month(t), day_of_week(t), dow(t), day_of_year(t), doy(t), hour(t), minute(t), second(t), millisecond(t),
       last_day_of_month(t), timezone_hour(t), timezone_minute(t), extract(dow FROM t), date(t)
FROM (VALUES TIMESTAMP '2027-01-03 00:15:01.5 -03:30') AS v (t);
SELECT year(INTERVAL '14' MONTH), month(INTERVAL '14' MONTH), day(i), hour(i), minute(i), second(i), millisecond(i), to_milliseconds(i), parse_duration('1.5h') FROM (VALUES INTERVAL '-2 03:04:05.678' DAY TO SECOND) AS v (i);
SELECT date_trunc('week', DATE '2026-03-18'), date_trunc('minute', TIME '10:11:12'), date_add('month', 1, DATE '2026-01-31'), date_add('hour', 15, TIME '10:11:12'), date_diff('month', DATE '2026-01-31', DATE '2026-02-28'),
       date_diff('minute', TIME '10:00', TIME '11:30'), TIME '23:00' + INTERVAL '2' HOUR, TIME '10:00' - TIME '11:30', date('2026-1-2'), DATE '2026-03-01' - DATE '2026-02-01';
SELECT date_format(TIMESTAMP '2026-03-01 14:05:06.789', '%Y %y %m %c %d %e %H %h %i %s %f %p %W %a %M %b %j %v %x %T %r'), format_datetime(TIMESTAMP '2026-03-01 14:05 America/Los_Angeles', 'yyyy-MM-dd''T''HH:mm:ssZ z'),
       date_parse('03/01/26 2:05 PM', '%m/%d/%y %h:%i %p'), date_parse('1 Mar 2026', '%e %b %Y'), date_parse('2026-10', '%x-%v'), parse_datetime('2026-03-01T10:00:00+0200', 'yyyy-MM-dd''T''HH:mm:ssZ'), parse_datetime('20260301', 'yyyyMMdd');
SELECT json_parse('{"b": 1.50, "a": [1e2, "é"]}'), json_format(JSON '[1, 2]'), json_extract('{"x": {"b": 1, "a": 2}}', '$.x'), json_extract_scalar('[1.50]', '$[0]'), json_size('{"a": [1, 2]}', '$.a'), json_array_length('[1, 2]'),
       json_array_contains('[1, "a"]', 'a'), json_array_get('[[1], 2]', 0), json_array_get('["a"]', -1), is_json_scalar('1');
SELECT json_value(d, 'lax $.a'), json_value(d, 'lax $.b.c[1]'), json_value(d, 'strict $.a' RETURNING integer), json_exists(d, 'strict $.b.c'), json_query(d, 'lax $.b'), json_query(d, 'lax $.b' OMIT QUOTES),
       json_query(d, 'lax $.b.c[*]' WITH CONDITIONAL ARRAY WRAPPER), json_value(d, 'lax $[last]')
FROM (SELECT DISTINCT document AS d FROM samples) ORDER BY d;
SELECT CAST(JSON '{"a": 1, "B": [2]}' AS ROW(a integer, b ARRAY(bigint))), CAST(JSON '[{"a": 1.5}]' AS ARRAY(MAP(varchar, json))), CAST(CAST(ROW(1, 'a') AS ROW(x int, y varchar)) AS json), CAST(MAP(ARRAY[2, 10], ARRAY[1, 2]) AS json), CAST(JSON '1.50' AS varchar);
SELECT cardinality(ARRAY[ARRAY[1, 2]]), element_at(a, -1), contains(a, 9), contains_sequence(a, ARRAY[1, NULL]), arrays_overlap(a, ARRAY[3]), array_position(a, 9), array_remove(a, 3), array_distinct(a), array_except(a, ARRAY[1]),
       array_intersect(a, ARRAY[1, 3]), array_union(a, ARRAY[4]), array_sort(a), array_min(a), array_max(ARRAY[1, 2]), array_histogram(a), array_join(a, ',', '?'), 0 || a, flatten(ARRAY[a, NULL]), reverse(a), slice(a, 2, 2), trim_array(a, 1)
FROM (VALUES ARRAY[3, 1, NULL, 3]) AS v (a);
SELECT repeat('a', 2), ngrams(ARRAY[1, 2, 3], 2), zip(ARRAY[1], ARRAY['a', 'b']), sequence(3, 1), sequence(1, 10, 4), sequence(DATE '2026-01-01', DATE '2026-01-03'), sequence(DATE '2026-01-31', DATE '2026-04-01', INTERVAL '1' MONTH),
       sequence(TIMESTAMP '2026-01-01 00:00', TIMESTAMP '2026-01-01 02:00', INTERVAL '1' HOUR), ARRAY[], ARRAY[NULL], cardinality(NULL);
SELECT map(), cardinality(m), element_at(m, 3), m[1], map_keys(m), map_values(m), map_entries(m), map_from_entries(ARRAY[(1, 'a')]), multimap_from_entries(ARRAY[(1, 'a'), (1, 'b')]), map_concat(m, MAP(ARRAY[2], ARRAY['z'])),
       map_filter(m, (k, v) -> k > 1), transform_keys(m, (k, v) -> v), transform_values(m, (k, v) -> k * 2), map_zip_with(m, m, (k, x, y) -> x || y)
FROM (VALUES MAP(ARRAY[1, 2], ARRAY['a', 'b'])) AS v (m);
SELECT transform(a, x -> x * 1.5), filter(a, x -> x > 1), reduce(a, 0, (s, x) -> s + x, s -> s), reduce(a, '', (s, x) -> s || CAST(x AS varchar), s -> upper(s)), any_match(a, x -> x > 2), all_match(a, x -> x > 2), none_match(a, x -> x > 3),
       zip_with(a, ARRAY[1], (x, y) -> x + y), array_sort(a, (x, y) -> sign(y - x)), transform(ARRAY[], x -> 1), filter(NULL, x -> true),
       reduce(a, CAST(ROW(0.0, 0) AS ROW(total double, n integer)), (s, x) -> CAST(ROW(s.total + x, s.n + 1) AS ROW(total double, n integer)), s -> s.total / s.n)
FROM (VALUES ARRAY[1, 3, 2]) AS v (a);
SELECT count(*), count(i), count_if(flag), sum(i), sum(price), sum(r), sum(day - DATE '2026-01-01'), avg(i), avg(price), avg(r), avg(day - DATE '2026-01-01'), avg(INTERVAL '1' MONTH), min(s), max(created_at), min(i, 2), max(f, 2),
       min_by(s, id), max_by(id, -id, 2), any_value(1), arbitrary('a'), bool_and(flag), every(flag), bool_or(flag), bitwise_and_agg(i), bitwise_or_agg(i)
FROM samples;
SELECT array_agg(i ORDER BY id DESC), listagg(s, ';') WITHIN GROUP (ORDER BY s DESC), histogram(k), map_agg(id, s), multimap_agg(k, id ORDER BY id), map_union(MAP(ARRAY[id], ARRAY[k])), stddev(i), stddev_samp(f), stddev_pop(price), variance(i), var_samp(i), var_pop(i),
       geometric_mean(k), corr(i, f), covar_samp(i, n), covar_pop(f, f), regr_slope(f, i), regr_intercept(f, i)
FROM samples WHERE id < 9;
SELECT approx_distinct(k), approx_percentile(id, 0.5), approx_percentile(f, ARRAY[0.1, 0.7]), approx_percentile(price, 0.9), approx_most_frequent(2, id / 30, 100) FROM samples;
SELECT row_number() OVER w, rank() OVER (ORDER BY k), dense_rank() OVER (ORDER BY k DESC), percent_rank() OVER w, cume_dist() OVER w, ntile(2) OVER w, lag(s) OVER w, lead(price, 2, 0) OVER w, first_value(s) OVER w, last_value(s) OVER w,
       nth_value(s, 2) OVER w, approx_percentile(id, 0.5) OVER w, array_agg(k) OVER w, lag(i) IGNORE NULLS OVER w
FROM samples WHERE id < 6 WINDOW w AS (ORDER BY id) ORDER BY id;
SELECT regexp_extract('a@b.c', '(?<=@).*'), regexp_replace('1234567', '(\d)(?=(\d{3})+$)', '$1,'), regexp_extract_all('é,a,b,,', '(?<=,)[^,]*(?=,)'), regexp_split('aXbX', '(?=X)'), regexp_replace('aaa', '(?<=a)a', '-');
SELECT combinations(ARRAY[1, 2, 3, 4], 2), wilson_interval_lower(5, 10, 1.96), wilson_interval_upper(0, 3, 1), format_datetime(TIMESTAMP '2026-07-01 00:00 Europe/Berlin', 'z');
SELECT skewness(i), kurtosis(f), map_keys(map_agg(k, id ORDER BY id DESC)) FROM samples;
SELECT cardinality(merge(ids)), cardinality(approx_set(k)), approx_percentile(k, weight, 0.9) FROM (SELECT k, approx_set(i) AS ids, count(*) AS weight FROM samples GROUP BY k);
SELECT json_object('id': 1, 'origin': 'x', 'revenue' VALUE 1.50, 'd' VALUE DATE '2026-01-01', 'f': 1e0, 'n': NULL, 'zz': true), json_array(1, NULL, 'a', 1.50), json_object(), json_array();
SELECT json_object('id': id, 'text': s, 'price': price, 'f': f, 'r': r, 'at': local_at) FROM samples ORDER BY id LIMIT 4;
SELECT d, json_value(d, 'lax $.a' DEFAULT 'N' ON EMPTY), json_value(d, 'strict $.b' DEFAULT 'N' ON EMPTY DEFAULT 'E' ON ERROR), json_value(d, 'lax $.d' DEFAULT 'E' ON ERROR), json_value(d, 'lax $.b' RETURNING int DEFAULT 0 ON ERROR)
FROM (SELECT DISTINCT document AS d FROM samples) ORDER BY d;
SELECT format('%s %s %s %s %.2f', day, local_at, at_timezone(created_at, zone), r, r), format('%1$tF %1$tT %1$tB %1$tb %1$tA %1$ta %1$te %1$ty %1$tj %2$tY/%2$tm/%2$td', created_at, day) FROM samples WHERE id < 12 AND created_at IS NOT NULL ORDER BY id;
SELECT soundex('Tymczak'), soundex('Ashcraft'), soundex('Pfister'), soundex(''), soundex('1 a-b'), luhn_check('79927398713'), luhn_check('12'), normal_cdf(1, 2, 3), cosine_similarity(MAP(ARRAY['a', 'b'], ARRAY[1e0, 2e0]), MAP(ARRAY['a'], ARRAY[3e0]));
SELECT value_at_quantile(tdigest_agg(x), 0.5), values_at_quantiles(tdigest_agg(x), ARRAY[0.1, 0.9]), value_at_quantile(qdigest_agg(x), 0.5) FROM (VALUES 1, 2, 3, 4) AS t (x);
-- zone: America/Los_Angeles
SELECT at_timezone(created_at, zone), created_at AT TIME ZONE INTERVAL '-90' MINUTE, with_timezone(local_at, 'Asia/Tokyo'), from_unixtime(id), from_unixtime(id, 'UTC'), from_unixtime(id, 1, 30), to_unixtime(local_at),
       to_iso8601(day), to_iso8601(local_at), to_iso8601(created_at), from_iso8601_date('2026-03-01'), from_iso8601_timestamp('2026-03-01T10:00'), from_iso8601_timestamp('2026-03-01T10:00:00.1234Z'), current_timezone()
FROM samples WHERE id < 4 ORDER BY id;
