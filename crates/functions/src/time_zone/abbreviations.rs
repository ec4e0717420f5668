//! Abbreviations of time zones, such as `PST`. One names an offset, and not a zone with summer time.

use std::collections::HashMap;
use std::sync::LazyLock;

use chrono::FixedOffset;

use super::TimeZone;
use super::zone_rules::NamedZone;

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
const DEFINING_ZONES: [(&str, &str); 5] = [
    ("ART", "America/Argentina/Buenos_Aires"),
    ("CLT", "America/Santiago"),
    ("MSK", "Europe/Moscow"),
    ("SGT", "Asia/Singapore"),
    ("VET", "America/Caracas"),
];

/// Returns the meaning of `name` in `session_zone` or, if it has none there, its usual meaning.
pub fn resolve_abbreviation(name: &str, session_zone: &TimeZone) -> Option<TimeZone> {
    static OFFSETS: LazyLock<HashMap<&str, i32>> = LazyLock::new(|| {
        let list_entries = |&(minutes, names): &(i32, &'static str)| {
            names.split(' ').map(move |name| (name, minutes * 60))
        };
        FIXED_OFFSETS.iter().flat_map(list_entries).collect()
    });
    let name = name.to_ascii_uppercase();
    let find_in_zone =
        |zone: &'static NamedZone| zone.find_history(&name).map(TimeZone::Abbreviated);
    if let TimeZone::Named(zone) = session_zone
        && let Some(meaning) = find_in_zone(zone)
    {
        return Some(meaning);
    }
    if let Some(&(_, zone)) = DEFINING_ZONES.iter().find(|(other, _)| *other == name) {
        let zone = NamedZone::find(zone)?;
        return Some(find_in_zone(zone).unwrap_or(TimeZone::Named(zone)));
    }
    FixedOffset::east_opt(*OFFSETS.get(name.as_str())?).map(TimeZone::Fixed)
}
