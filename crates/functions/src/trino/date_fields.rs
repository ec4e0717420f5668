//! Combines parsed fields into a timestamp, as Joda-Time does.

use chrono::{Datelike, Days, Months, NaiveDate, NaiveDateTime, NaiveTime, TimeDelta, Weekday};

/// The letters of the fields, from the most significant. Those of one group keep their order.
const FIELD_GROUPS: [&str; 12] = ["yx", "M", "w", "D", "d", "e", "a", "Hk", "hK", "m", "s", "S"];
/// The year of a text that has a month, a week or a day, but no year.
const DEFAULT_YEAR: i32 = 2000;

/// `fields` are pairs of a letter and its number. Returns `None` if one is out of range.
pub(super) fn combine_fields(mut fields: Vec<(char, i32)>) -> Option<i64> {
    fields.sort_by_key(|(letter, _)| FIELD_GROUPS.iter().position(|it| it.contains(*letter)));
    if fields.first().is_some_and(|it| "MwDde".contains(it.0)) {
        fields.insert(0, ('y', DEFAULT_YEAR));
    }
    let mut time = NaiveDateTime::default();
    for &(letter, number) in &fields {
        time = truncate_to_field(set_field(time, letter, number)?, letter)?;
    }
    // A field may have changed a more significant one, as a week changes the year.
    for &(letter, number) in &fields {
        time = set_field(time, letter, number)?;
    }
    let time = fields.last().map_or(Some(time), |it| truncate_to_field(time, it.0))?;
    Some(time.and_utc().timestamp_micros())
}

/// Keeps the less significant fields, as far as they exist.
fn set_field(time: NaiveDateTime, letter: char, number: i32) -> Option<NaiveDateTime> {
    let (date, week, count) = (time.date(), time.iso_week(), u32::try_from(number).ok());
    let add_months = |count: i64| match Months::new(count.unsigned_abs().try_into().ok()?) {
        months if count < 0 => date.checked_sub_months(months),
        months => date.checked_add_months(months),
    };
    let select_week = |year, week| NaiveDate::from_isoywd_opt(year, week, date.weekday());
    let date = match (letter, number) {
        ('y', _) => add_months((i64::from(number) - i64::from(date.year())) * 12)?,
        ('x', _) => select_week(number, week.week()).or_else(|| select_week(number, 52))?,
        ('M', 1..=12) => add_months(i64::from(number) - i64::from(date.month()))?,
        ('w', _) => select_week(week.year(), count?)?,
        ('D', _) => date.with_ordinal(count?)?,
        ('d', _) => date.with_day(count?)?,
        ('e', 1..=7) => {
            let weekday = Weekday::try_from(number as u8 - 1).ok()?;
            NaiveDate::from_isoywd_opt(week.year(), week.week(), weekday)?
        }
        _ => {
            let number = match (letter, number) {
                ('a', 1..=2) => number - 1,
                ('k', 1..=24) => number % 24,
                ('h', 1..=12) => number % 12,
                ('a' | 'k' | 'h', _) => return None,
                _ => number,
            };
            let (unit_millis, limit) = get_time_unit(letter)?;
            let millis = (time.time() - NaiveTime::MIN).num_milliseconds();
            let change = Some(i64::from(number)).filter(|it| (0..limit).contains(it))?
                - millis / unit_millis % limit;
            return time.checked_add_signed(TimeDelta::milliseconds(change * unit_millis));
        }
    };
    Some(date.and_time(time.time()))
}

/// Returns the length of a field of the time of day in milliseconds, and its number of values.
fn get_time_unit(letter: char) -> Option<(i64, i64)> {
    Some(match letter {
        'a' => (43_200_000, 2),
        'H' | 'k' => (3_600_000, 24),
        'h' | 'K' => (3_600_000, 12),
        'm' => (60_000, 60),
        's' => (1000, 60),
        'S' => (1, 1000),
        _ => return None,
    })
}

fn truncate_to_field(time: NaiveDateTime, letter: char) -> Option<NaiveDateTime> {
    let date = time.date();
    let date = match letter {
        'y' => date.with_ordinal(1)?,
        'x' => NaiveDate::from_isoywd_opt(date.iso_week().year(), 1, Weekday::Mon)?,
        'M' => date.with_day(1)?,
        'w' => date.checked_sub_days(Days::new(date.weekday().num_days_from_monday().into()))?,
        _ if let Some((unit_millis, _)) = get_time_unit(letter) => {
            let millis = (time.time() - NaiveTime::MIN).num_milliseconds();
            return time.checked_sub_signed(TimeDelta::milliseconds(millis % unit_millis));
        }
        _ => date,
    };
    Some(date.and_time(NaiveTime::MIN))
}
