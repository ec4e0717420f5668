//! Kernels on the characters of text.

use std::iter::repeat_n;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, ListArray, ListBuilder, MapArray, StringViewArray, StringViewBuilder,
    StructArray,
};
use arrow::compute::{cast, interleave};
use arrow::datatypes::{DataType, Field, Int32Type};
use datafusion::common::Result;
use itertools::Itertools;
use shoal_core::ErrorKind;

use super::text::format_each;
use super::{Kernel, get_row};
use crate::error::wrap_error;
use crate::result_size::{GrowingResult, check_result_bytes};

/// The metadata key of a text field whose trailing spaces a scan removes.
pub const PADDED_KEY: &str = "shoal.padded";

/// `(integer) -> text`.
pub const FROM_CODE_POINT: Kernel = Kernel::new("pg.chr", |arguments| {
    format_each(&arguments.get_primitives::<Int32Type>(0)?, |output, code| {
        let character = char::from_u32(code as u32).filter(|it| *it != '\0').ok_or_else(|| {
            let kind =
                if code < 0 { ErrorKind::InvalidParameter } else { ErrorKind::LimitExceeded };
            wrap_error(kind, format!("chr({code}) is not a character that text can hold"))
        })?;
        output.push(character);
        Ok(())
    })
});
/// `(text) -> text`: `initcap`.
pub const CAPITALIZE: Kernel = Kernel::new("pg.initcap", |arguments| {
    format_each(&arguments.get_texts(0)?, |output, text| {
        // The lower case of a sigma depends on its neighbours.
        let lowercase = text.to_lowercase();
        let (mut lowered, mut is_in_word) = (lowercase.chars(), false);
        for character in text.chars() {
            let start = output.len();
            output.extend(lowered.by_ref().take(character.to_lowercase().len()));
            if !is_in_word {
                output.truncate(start);
                write_title_case(output, character);
            }
            is_in_word = character.is_alphabetic() || is_decimal_digit(character);
        }
        Ok(())
    })
});
/// `(text) -> text`: `lower`, for the elements of an array.
pub const LOWERCASE: Kernel = Kernel::new("pg.lower", |arguments| {
    arguments.map_texts(|[text]| Ok(Some(text.to_lowercase())))
});
/// `(text, literal name) -> text`: Trino's `lower` or `upper`, which map each character to one.
pub const MAP_CASE: Kernel = Kernel::new("pg.map_case", |arguments| {
    let map_character: fn(char) -> char = match arguments.get_literal(1) {
        "upper" => to_simple_uppercase,
        _ => to_simple_lowercase,
    };
    format_each(&arguments.get_texts(0)?, |output, text| {
        output.extend(text.chars().map(map_character));
        Ok(())
    })
});
/// `(text, literal length) -> text`: the cast to `varchar(length)`.
pub const TRUNCATE: Kernel = Kernel::new("pg.truncate_text", |arguments| {
    let length = arguments.get_literal(1).parse().unwrap_or(usize::MAX);
    let texts = arguments.get_texts(0)?;
    let find_end = |text: &str| text.char_indices().nth(length).map_or(text.len(), |(end, _)| end);
    let prefixes = texts.iter().map(|text| text.map(|text| &text[..find_end(text)]));
    Ok(Arc::new(prefixes.collect::<StringViewArray>()))
});
/// `(text) -> text`: the cast of a `char(n)` to `text`.
pub const TRIM_SPACES: Kernel =
    Kernel::new("pg.trim_spaces", |arguments| Ok(Arc::new(trim_spaces(arguments.get_texts(0)?))));
/// `(T, literal metadata key, literal metadata value) -> T`: [`TRIM_SPACES`] for the fields with that metadata,
/// at any depth of rows and arrays.
pub const TRIM_FIELDS: Kernel = Kernel::new("pg.trim_fields", |arguments| {
    let (key, value) = (arguments.get_literal(1), arguments.get_literal(2));
    let is_char = |field: &Field| field.metadata().get(key).is_some_and(|it| it == value);
    trim_fields(&cast(&arguments.get_array(0)?, arguments.return_type)?, false, &is_char)
});
/// `(text[], text) -> text[]`: replaces the elements that equal the second argument, but for trailing spaces, with it.
pub const MATCH_PADDING: Kernel = Kernel::new("pg.match_padding", |arguments| {
    let (field, offsets, elements, nulls) = arguments.get_lists(0)?.into_parts();
    let (elements, targets) = (cast(&elements, &DataType::Utf8View)?, arguments.get_texts(1)?);
    let rows = offsets.lengths().enumerate().flat_map(|(row, length)| repeat_n(row, length));
    let sources =
        elements.as_string_view().iter().zip(rows).enumerate().map(|(index, (element, row))| {
            let target = targets.is_valid(row).then(|| targets.value(row).trim_end_matches(' '));
            if element.map(|it| it.trim_end_matches(' ')) == target { (1, row) } else { (0, index) }
        });
    let matched =
        cast(&interleave(&[&elements, &targets], &sources.collect_vec())?, field.data_type())?;
    Ok(Arc::new(ListArray::try_new(field, offsets, matched, nulls)?))
});
/// `(text, literal length) -> text`: appends spaces to a text that is shorter than `length`.
pub const PAD_SPACES: Kernel = Kernel::new("pg.pad_spaces", |arguments| {
    pad_texts(&arguments.get_texts(0)?, arguments.get_literal(1).parse().unwrap_or_default())
});
/// `(map, literal length, literal length) -> map`: [`PAD_SPACES`] for the keys and the values. Each may be an
/// array, and is unchanged if its length is 0.
pub const PAD_ENTRIES: Kernel = Kernel::new("pg.pad_entries", |arguments| {
    let maps = cast(&arguments.get_array(0)?, arguments.return_type)?;
    let (field, offsets, entries, nulls, is_sorted) = maps.as_map().clone().into_parts();
    let (fields, columns, _) = entries.into_parts();
    let columns = columns.iter().zip(1..).map(|(column, index)| {
        pad_elements(column, arguments.get_literal(index).parse().unwrap_or_default())
    });
    let entries = StructArray::try_new(fields, columns.try_collect()?, None)?;
    Ok(Arc::new(MapArray::try_new(field, offsets, entries, nulls, is_sorted)?))
});
/// `(text, literal length, literal column name) -> text`: removes the trailing spaces, and fails if the rest is
/// longer than `length`.
pub const CHECK_LENGTH: Kernel = Kernel::new("pg.check_length", |arguments| {
    let length = arguments.get_literal(1).parse().unwrap_or(usize::MAX);
    let texts = trim_spaces(arguments.get_texts(0)?);
    if texts.iter().flatten().any(|it| it.chars().nth(length).is_some()) {
        let name = arguments.get_literal(2);
        let message = format!("a value is too long for column {name:?} of type char({length})");
        return Err(wrap_error(ErrorKind::InvalidData, message));
    }
    Ok(Arc::new(texts))
});
/// `(text, literal byte count) -> text`: the cast to `name`, which keeps whole characters.
pub const TRUNCATE_BYTES: Kernel = Kernel::new("pg.truncate_bytes", |arguments| {
    let length = arguments.get_literal(1).parse().unwrap_or(usize::MAX);
    arguments.map_texts(|[text]| Ok(Some(text[..text.floor_char_boundary(length)].to_owned())))
});
/// `(text, delimiter, integer limit) -> text[]`: Trino's `split`.
pub const SPLIT: Kernel = Kernel::new("pg.split", |arguments| {
    let (columns, limits) =
        (arguments.get_text_columns()?, arguments.get_primitives::<Int32Type>(2)?);
    let mut results = ListBuilder::new(StringViewBuilder::new());
    let mut size = GrowingResult::new("split");
    for row in 0..arguments.row_count {
        match get_row(&columns, row).filter(|_| limits.is_valid(row)) {
            Some([text, delimiter]) if !delimiter.is_empty() && limits.value(row) > 0 => {
                for part in text.splitn(limits.value(row) as usize, delimiter) {
                    size.add_text(part)?;
                    results.values().append_value(part);
                }
                results.append(true);
            }
            Some(_) => {
                let message = "split needs a delimiter that is not empty and a positive limit";
                return Err(wrap_error(ErrorKind::InvalidParameter, message));
            }
            None => results.append_null(),
        }
    }
    Ok(Arc::new(results.finish()))
});

fn pad_texts(texts: &StringViewArray, length: usize) -> Result<ArrayRef> {
    check_result_bytes("the padding of char(n)", length)?;
    format_each(texts, |output, text| {
        output.push_str(text);
        output.extend(repeat_n(' ', length.saturating_sub(text.chars().count())));
        Ok(())
    })
}

fn pad_elements(values: &ArrayRef, length: usize) -> Result<ArrayRef> {
    if length == 0 {
        return Ok(Arc::clone(values));
    } else if let Some(lists) = values.as_list_opt::<i32>() {
        let (field, offsets, elements, nulls) = lists.clone().into_parts();
        let elements = pad_elements(&elements, length)?;
        return Ok(Arc::new(ListArray::try_new(field, offsets, elements, nulls)?));
    }
    let padded = pad_texts(cast(values, &DataType::Utf8View)?.as_string_view(), length)?;
    Ok(cast(&padded, values.data_type())?)
}

fn trim_fields(
    values: &ArrayRef,
    is_in_char: bool,
    is_char: &dyn Fn(&Field) -> bool,
) -> Result<ArrayRef> {
    Ok(match values.data_type() {
        DataType::List(_) => {
            let (field, offsets, elements, nulls) = values.as_list::<i32>().clone().into_parts();
            let elements = trim_fields(&elements, is_in_char, is_char)?;
            Arc::new(ListArray::try_new(field, offsets, elements, nulls)?)
        }
        DataType::Struct(fields) if !fields.is_empty() => {
            let columns = values.as_struct().columns().iter().zip(fields);
            let columns =
                columns.map(|(column, field)| trim_fields(column, is_char(field), is_char));
            Arc::new(StructArray::try_new(
                fields.clone(),
                columns.try_collect()?,
                values.nulls().cloned(),
            )?)
        }
        data_type if is_in_char => {
            let texts = cast(values, &DataType::Utf8View)?;
            cast(&trim_spaces(texts.as_string_view().clone()), data_type)?
        }
        _ => Arc::clone(values),
    })
}

fn trim_spaces(texts: StringViewArray) -> StringViewArray {
    if !texts.iter().flatten().any(|it| it.ends_with(' ')) {
        return texts;
    }
    texts.iter().map(|text| text.map(|it| it.trim_end_matches(' '))).collect()
}

pub(super) fn to_simple_uppercase(character: char) -> char {
    character.to_uppercase().exactly_one().unwrap_or(character)
}

pub(super) fn to_simple_lowercase(character: char) -> char {
    character.to_lowercase().next().unwrap_or(character)
}

/// `char::is_numeric` also accepts superscripts and fractions.
fn is_decimal_digit(character: char) -> bool {
    character.is_numeric() && regex_syntax::is_word_character(character)
}

/// Title case is upper case, except for digraphs, ligatures, Greek with an iota, and Georgian.
fn write_title_case(output: &mut String, character: char) {
    let code = u32::from(character);
    match character {
        'Ǆ'..='ǌ' => output.extend(char::from_u32(code - (code - u32::from('Ǆ')) % 3 + 1)),
        'Ǳ'..='ǳ' => output.push('ǲ'),
        'ᾀ'..='ᾯ' => output.extend(char::from_u32(code | 0x8)),
        'ᾳ' | 'ᾼ' | 'ῃ' | 'ῌ' | 'ῳ' | 'ῼ' => {
            output.extend(char::from_u32(code & !0xF | 0xC))
        }
        'ა'..='ჿ' => output.push(character),
        'ŉ' => output.extend(character.to_uppercase()),
        _ => {
            let mut uppercase = character.to_uppercase();
            output.extend(uppercase.next());
            output.extend(uppercase.flat_map(char::to_lowercase));
        }
    }
}
