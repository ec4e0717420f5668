//! Translates the date patterns of Trino's functions, which are MySQL's and Joda-Time's.

use datafusion::common::{DataFusionError, Result};
use itertools::Itertools;
use shoal_core::ErrorKind;

use crate::error::wrap_error;

/// Pairs of a specifier and its template pattern.
const MYSQL_SPECIFIERS: &str = "a=Dy b=Mon c=FMMM d=DD e=FMDD f=US H=HH24 h=HH12 I=HH12 i=MI \
    j=DDD k=FMHH24 l=FMHH12 M=FMMonth m=MM p=AM S=SS s=SS T=HH24:MI:SS v=IW W=FMDay x=IYYY Y=YYYY \
    y=YY %=%";
const JODA_FIELDS: &str = "yyyy=YYYY YYYY=YYYY yy=YY YY=YY xxxx=IYYY MMMM=FMMonth MMM=Mon MM=MM \
    M=FMMM ww=IW w=FMIW DDD=DDD D=FMDDD dd=DD d=FMDD EEEE=FMDay EEE=Dy E=Dy e=ID a=AM HH=HH24 \
    H=FMHH24 hh=HH12 h=FMHH12 mm=MI m=FMMI ss=SS s=FMSS SSS=MS";

pub(super) fn translate_mysql_pattern(pattern: &str) -> Result<String> {
    let (mut output, mut characters) = (String::new(), pattern.chars());
    while let Some(character) = characters.next() {
        if character == '%' {
            let name: String = characters.next().into_iter().collect();
            write_field(&mut output, MYSQL_SPECIFIERS, &name, pattern)?;
        } else {
            write_literal(&mut output, character);
        }
    }
    Ok(output)
}

pub(super) fn translate_joda_pattern(pattern: &str) -> Result<String> {
    let (mut output, mut is_in_quotes) = (String::new(), false);
    for (count, character) in pattern.chars().dedup_with_count() {
        if character == '\'' {
            is_in_quotes ^= count % 2 == 1;
            (0..count / 2).for_each(|_| write_literal(&mut output, character));
        } else if character.is_ascii_alphabetic() && !is_in_quotes {
            write_field(&mut output, JODA_FIELDS, &character.to_string().repeat(count), pattern)?;
        } else {
            (0..count).for_each(|_| write_literal(&mut output, character));
        }
    }
    Ok(output)
}

/// The empty quotes keep two adjacent fields from being read as another one.
fn write_field(output: &mut String, table: &str, name: &str, pattern: &str) -> Result<()> {
    let field = table.split(' ').find_map(|entry| entry.strip_prefix(name)?.strip_prefix('='));
    output.extend([field.ok_or_else(|| create_field_error(name, pattern))?, "\"\""]);
    Ok(())
}

fn write_literal(output: &mut String, character: char) {
    output.extend(['"', '\\', character, '"']);
}

fn create_field_error(name: &str, pattern: &str) -> DataFusionError {
    let message = format!("field {name:?} of the date pattern {pattern:?} is not supported");
    wrap_error(ErrorKind::Unsupported, message)
}
