//! Abbreviations of time zones, such as `PST`. One names an offset, and not a zone with summer time.

use std::collections::HashMap;
use std::sync::{LazyLock, OnceLock};

use chrono::{DateTime, FixedOffset, Offset, TimeZone as _};
use chrono_tz::{TZ_VARIANTS, Tz};

use super::TimeZone;

/// The offsets that an abbreviation has had in one zone, each with its first second since 1970.
pub(super) type OffsetHistory = Vec<(i64, FixedOffset)>;

/// Minutes east of Greenwich, and their abbreviations.
const FIXED_OFFSETS: &[(i32, &str)] = &[
    (-600, "HST"),
    (-540, "AKST"),
    (-480, "AKDT PST"),
    (-420, "MST PDT"),
    (-360, "CST MDT"),
    (-300, "CDT COT EST PET"),
    (-240, "AST BOT EDT"),
    (-210, "NST"),
    (-180, "ADT BRT CLST UYT"),
    (-150, "NDT"),
    (-120, "BRST"),
    (0, "GMT UCT UT UTC WET Z ZULU"),
    (60, "BST CET MET MEZ WAT"),
    (120, "CEST EET IST MEST MESZ SAST"),
    (180, "EAT EEST IDT"),
    (240, "MSD"),
    (300, "PKT UZT"),
    (345, "NPT"),
    (420, "ICT"),
    (480, "AWST HKT MYT PHT"),
    (540, "JST KST"),
    (570, "ACST"),
    (600, "AEST"),
    (630, "ACDT"),
    (660, "AEDT"),
    (720, "NZST NZT"),
    (780, "NZDT"),
];

/// The abbreviations whose offset has changed, and the zones that define them.
const DEFINING_ZONES: [(&str, Tz); 5] = [
    ("ART", Tz::America__Argentina__Buenos_Aires),
    ("CLT", Tz::America__Santiago),
    ("MSK", Tz::Europe__Moscow),
    ("SGT", Tz::Asia__Singapore),
    ("VET", Tz::America__Caracas),
];

const SECONDS_PER_WEEK: i64 = 7 * 86_400;
/// The weeks since 1970 in which a zone can have changed its abbreviations: 1797 to 2046.
const SEARCHED_WEEKS: std::ops::Range<i64> = -9_000..4_000;

/// Returns the meaning of `name` in `session_zone` or, if it has none there, its usual meaning.
pub(crate) fn resolve_abbreviation(name: &str, session_zone: &TimeZone) -> Option<TimeZone> {
    static OFFSETS: LazyLock<HashMap<&str, i32>> = LazyLock::new(|| {
        let list_entries = |&(minutes, names): &(i32, &'static str)| {
            names.split(' ').map(move |name| (name, minutes * 60))
        };
        FIXED_OFFSETS.iter().flat_map(list_entries).collect()
    });
    let name = name.to_ascii_uppercase();
    let find_in_zone = |zone| get_histories(zone).get(&name).map(TimeZone::Abbreviated);
    if let TimeZone::Named(zone) = session_zone
        && let Some(meaning) = find_in_zone(*zone)
    {
        return Some(meaning);
    }
    if let Some(&(_, zone)) = DEFINING_ZONES.iter().find(|(other, _)| *other == name) {
        return Some(find_in_zone(zone).unwrap_or(TimeZone::Named(zone)));
    }
    FixedOffset::east_opt(*OFFSETS.get(name.as_str())?).map(TimeZone::Fixed)
}

fn get_histories(zone: Tz) -> &'static HashMap<String, OffsetHistory> {
    static HISTORIES: LazyLock<Vec<OnceLock<HashMap<String, OffsetHistory>>>> =
        LazyLock::new(|| vec![OnceLock::new(); TZ_VARIANTS.len()]);
    HISTORIES[zone as usize].get_or_init(|| collect_histories(zone))
}

/// chrono-tz does not list a zone's transitions, so this bisects each week whose ends differ.
fn collect_histories(zone: Tz) -> HashMap<String, OffsetHistory> {
    let get_offset = |second| {
        let instant = DateTime::from_timestamp(second, 0).unwrap_or_default();
        zone.offset_from_utc_datetime(&instant.naive_utc())
    };
    let transitions = SEARCHED_WEEKS.filter_map(|week| {
        let (mut before, mut after) = (week * SECONDS_PER_WEEK, (week + 1) * SECONDS_PER_WEEK);
        let new_offset = Some(get_offset(after)).filter(|it| *it != get_offset(before))?;
        while after - before > 1 {
            let middle = before.midpoint(after);
            if get_offset(middle) == new_offset { after = middle } else { before = middle }
        }
        Some(after)
    });
    let mut histories = HashMap::<_, OffsetHistory>::new();
    for second in std::iter::once(SEARCHED_WEEKS.start * SECONDS_PER_WEEK).chain(transitions) {
        let offset = get_offset(second);
        histories.entry(offset.to_string()).or_default().push((second, offset.fix()));
    }
    histories
}
