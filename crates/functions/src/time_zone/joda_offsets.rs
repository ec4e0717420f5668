//! The offsets before 1970 by which Trino 434 computes. It prints by Java's, which are those of the bundled database.
//!
//! Its Joda-Time 2.12.5 keeps the history of each zone that the IANA database has since merged with another.

use std::collections::HashMap;
use std::sync::LazyLock;

use itertools::Itertools;

/// Each line has the names of zones whose offsets differ from Java 17's, their first offset, and the Unix time
/// and the new offset of each transition before 1970. All are in seconds. The data is in the public domain.
const TABLE: &str = include_str!("joda_offsets.tsv");

/// The start of each period, in ascending order, and its offset.
pub(super) type Periods = Vec<(i64, i32)>;

pub(super) static EARLY_PERIODS: LazyLock<HashMap<&str, Periods>> = LazyLock::new(|| {
    let parse_line = |line: &'static str| {
        let (names, numbers) = line.split_once('\t').expect("each line has two columns");
        let numbers = numbers.split(' ').map(|it| it.parse().expect("the table has integers"));
        let periods = std::iter::once(i64::MIN).chain(numbers).tuples();
        let periods: Periods = periods.map(|(start, offset)| (start, offset as i32)).collect();
        names.split(' ').map(move |name| (name, periods.clone()))
    };
    TABLE.lines().flat_map(parse_line).collect()
});
