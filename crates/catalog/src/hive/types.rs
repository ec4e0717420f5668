//! Parses the names of Hive's types, such as `map<string,array<struct<a:decimal(9,2)>>>`.

use arrow::datatypes::{DataType, TimeUnit};

use super::Column;
use crate::declared_schema::{DeclaredField, DeclaredType, parse_decimal_type};

const MAX_DEPTH: usize = 32;

pub(super) fn convert_column(column: &Column) -> DeclaredField {
    let text = column.r#type.as_deref().unwrap_or_default();
    let declared_type =
        parse_hive_type(text).unwrap_or_else(|| DeclaredType::Unsupported(text.into()));
    let comment = column.comment.clone().filter(|it| !it.is_empty());
    DeclaredField { comment, ..create_field(&column.name, declared_type) }
}

pub(crate) fn parse_hive_type(text: &str) -> Option<DeclaredType> {
    parse_type(text, 0)
}

/// Hive's names have no case.
fn create_field(name: &str, declared_type: DeclaredType) -> DeclaredField {
    let name = name.to_lowercase();
    DeclaredField {
        physical_name: name.clone(),
        name,
        id: None,
        comment: None,
        default: None,
        declared_type,
    }
}

fn parse_type(text: &str, depth: usize) -> Option<DeclaredType> {
    let Some((name, arguments)) = text.trim().split_once('<') else {
        return match text.to_lowercase().replace(' ', "") {
            name if name.starts_with("char(") => Some(DeclaredType::Char),
            name => parse_primitive(&name).map(DeclaredType::Primitive),
        };
    };
    let arguments =
        split_top_level(arguments.strip_suffix('>').filter(|_| depth < MAX_DEPTH)?, ',');
    let parse_child = |text: &str| parse_type(text, depth + 1);
    let parse_field = |text: &&str| match split_top_level(text, ':')[..] {
        [name, child] => Some(create_field(name.trim().trim_matches('`'), parse_child(child)?)),
        _ => None,
    };
    Some(match (name.trim().to_lowercase().as_str(), &arguments[..]) {
        ("array", [element]) => DeclaredType::List(parse_child(element)?.into()),
        ("map", [key, value]) => DeclaredType::Map([parse_child(key)?, parse_child(value)?].into()),
        ("struct", fields) => {
            DeclaredType::Struct(fields.iter().map(parse_field).collect::<Option<_>>()?)
        }
        _ => return None,
    })
}

/// Splits `text` at each `separator` that is outside brackets and quotes.
fn split_top_level(text: &str, separator: char) -> Vec<&str> {
    let (mut depth, mut is_quoted) = (0_isize, false);
    let is_separator = |character| {
        is_quoted ^= character == '`';
        if !is_quoted {
            depth += isize::from(matches!(character, '<' | '('));
            depth -= isize::from(matches!(character, '>' | ')'));
        }
        character == separator && depth == 0 && !is_quoted
    };
    text.split(is_separator).collect()
}

/// `name` is in lower case, without spaces.
fn parse_primitive(name: &str) -> Option<DataType> {
    Some(match name {
        "boolean" => DataType::Boolean,
        "tinyint" | "smallint" | "int" | "integer" => DataType::Int32,
        "bigint" => DataType::Int64,
        "float" => DataType::Float32,
        "double" | "doubleprecision" => DataType::Float64,
        "decimal" => DataType::Decimal128(10, 0),
        "date" => DataType::Date32,
        "timestamp" | "timestamp_ntz" => DataType::Timestamp(TimeUnit::Microsecond, None),
        "timestampwithlocaltimezone" => {
            DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()))
        }
        "binary" => DataType::BinaryView,
        "string" | "varchar" => DataType::Utf8View,
        _ if name.starts_with("varchar(") => DataType::Utf8View,
        _ => return parse_decimal_type(name),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const NESTED_TYPE: &str = "MAP<string, array<struct<`A:b`:decimal(9, 2),c:varchar(3)>>>";

    #[test]
    fn nested_types_are_parsed() {
        use DeclaredType::*;
        let fields = vec![
            create_field("a:b", Primitive(DataType::Decimal128(9, 2))),
            create_field("c", Primitive(DataType::Utf8View)),
        ];
        let expected = Map([Primitive(DataType::Utf8View), List(Struct(fields).into())].into());
        assert_eq!(parse_type(NESTED_TYPE, 0), Some(expected));
        let deep_type = format!("{}int{}", "array<".repeat(99), ">".repeat(99));
        for text in ["uniontype<int,string>", "decimal(39,0)", "array<int", "struct<>", &deep_type]
        {
            assert_eq!(parse_type(text, 0), None, "{text}");
        }
    }

    #[test]
    fn fuzz_types() {
        for input in shoal_fuzz::generate_inputs(&[NESTED_TYPE], 5000) {
            let text = String::from_utf8_lossy(&input);
            assert!(parse_type(&text, 0).is_some() || text != NESTED_TYPE);
        }
    }
}
