//! The mixed benchmark's templates. `python/tests/tools/test_mixed.py` checks its lake and its answers.

use std::collections::HashSet;
use std::time::Duration;

use shoal_lake::{Benchmark, LakeSpec, MixedWorkload, TemplateCase, TemplateSet};

const TEMPLATES: &str = r#"
[parameters]
limit = { decimal = { min = 0, max = 5000 } }

[[template]]
name = "total"
ranges = ["6h"]
sql = "SELECT '{1,2}', '{previous_start}', '{start}', '{end}', '{grain}', {limit}"
"#;

fn create_workload(panels: TemplateSet) -> MixedWorkload {
    let spec = LakeSpec { benchmark: Benchmark::Mixed, days: 32, ..LakeSpec::default() };
    MixedWorkload::new(&spec, panels, 1).unwrap()
}

#[test]
fn a_third_of_the_panels_are_hard_and_span_a_week_at_most() {
    let mut cases = create_workload(TemplateSet::load_panels(None).unwrap()).list_cases(0, true);
    let count_templates = |cases: &[TemplateCase]| {
        cases.iter().map(|case| &case.query.template).collect::<HashSet<_>>().len()
    };
    let template_count = count_templates(&cases);
    cases.retain(|case| case.is_hard);
    assert!(template_count >= 24 && 3 * count_templates(&cases) >= template_count);
    let week = Duration::from_hours(7 * 24);
    assert!(cases.iter().all(|case| humantime::parse_duration(&case.range).unwrap() <= week));
}

#[test]
fn ranges_slide_and_only_repeating_queries_keep_their_parameters() {
    let workload = create_workload(TemplateSet::parse_toml(TEMPLATES).unwrap());
    let [first, second] = [0, 1].map(|round| workload.list_cases(round, true).remove(0));
    let expected_prefix = "SELECT '{1,2}', '2026-06-30 00:00:10', '2026-06-30 06:00:10', \
                           '2026-06-30 12:00:10', 'minute', ";
    assert!(
        [&second.query.sql, &second.repeating_sql]
            .iter()
            .all(|sql| sql.starts_with(expected_prefix))
    );
    let get_limit = |sql: &str| sql.rsplit_once(' ').unwrap().1.to_owned();
    assert_eq!(get_limit(&first.repeating_sql), get_limit(&second.repeating_sql));
    assert_ne!(get_limit(&first.query.sql), get_limit(&second.query.sql));
}

#[test]
fn invalid_templates_are_refused_with_the_cause() {
    for (valid, invalid, expected) in [
        ("{limit}", "{other}", "parameter other is invalid: it is not in [parameters]"),
        ("max = 5000", "max = 5", "501 combinations"),
        ("min = 0", "min = 6000", "min is 6000"),
        (r#"["6h"]"#, "[]", "ranges is empty"),
        ("6h", "900d", "at most a year"),
        ("name =", "title =", "unknown field `title`"),
    ] {
        let error = TemplateSet::parse_toml(&TEMPLATES.replace(valid, invalid)).unwrap_err();
        assert!(format!("{error:#}").contains(expected), "{error:#}");
    }
}
