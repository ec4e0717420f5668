//! The contents of `pg_type`: the types that Shoal sends and accepts.

use pgwire::api::Type;

use crate::definitions::Definition;
use crate::types::{SCALAR_TYPES, format_type, get_array_element, get_type_size};
use crate::value::Row;

/// The OID and name of the function by which JDBC recognises arrays.
const ARRAY_INPUT_FUNCTION: (i64, &str) = (750, "array_in");

/// The `typreceive` of all arrays, by whose name Npgsql recognises them.
const ARRAY_RECEIVE_FUNCTION: (i64, &str) = (2400, "array_recv");

/// Added to a scalar type's OID, it gives that of its `typreceive`, by whose name ADBC selects a decoder.
const RECEIVE_FUNCTION_OID_OFFSET: i64 = 10_000;

/// Names that are neither a type's own name nor its SQL name.
const TYPE_ALIASES: [(&str, Type); 6] = [
    ("decimal", Type::NUMERIC),
    ("float", Type::FLOAT8),
    ("int", Type::INT4),
    ("time without time zone", Type::TIME),
    ("timestamp without time zone", Type::TIMESTAMP),
    ("char", Type::BPCHAR),
];

fn list_types() -> impl Iterator<Item = Type> {
    SCALAR_TYPES.into_iter().flat_map(|(scalar, array, _)| [scalar, array])
}

pub(crate) fn find_type_by_oid(oid: i64) -> Option<Type> {
    list_types().find(|candidate| i64::from(candidate.oid()) == oid)
}

/// Returns the type that `name` denotes, which has no modifier.
pub fn find_type_by_name(name: &str) -> Option<Type> {
    let name = name.trim().to_lowercase();
    let name = name.trim_start_matches("pg_catalog.");
    if let Some(element) = name.strip_suffix("[]").filter(|it| !it.ends_with("[]")) {
        return find_array_type(&find_type_by_name(element)?);
    }
    let alias = TYPE_ALIASES.into_iter().find(|(alias, _)| *alias == name).map(|it| it.1);
    alias.or_else(|| list_types().find(|it| it.name() == name || format_type(it, -1) == name))
}

pub(crate) fn find_function_name(oid: i64) -> Option<String> {
    list_functions().find(|function| function.0 == oid).map(|function| function.1)
}

/// Returns the OID and the name of each function that `pg_type` refers to.
pub(crate) fn list_functions() -> impl Iterator<Item = (i64, String)> {
    let receivers = SCALAR_TYPES.into_iter().map(|(scalar, ..)| {
        let name = scalar.name();
        let has_underscore = matches!(get_category(&scalar), "D" | "T" | "U") && name != "bytea"
            || name == "numeric";
        (get_receiver_oid(&scalar), format!("{name}{}recv", if has_underscore { "_" } else { "" }))
    });
    receivers.chain(
        [ARRAY_INPUT_FUNCTION, ARRAY_RECEIVE_FUNCTION].map(|(oid, name)| (oid, name.to_owned())),
    )
}

fn get_receiver_oid(postgres_type: &Type) -> i64 {
    match get_array_element(postgres_type) {
        Some(_) => ARRAY_RECEIVE_FUNCTION.0,
        None => i64::from(postgres_type.oid()) + RECEIVE_FUNCTION_OID_OFFSET,
    }
}

fn find_array_type(element: &Type) -> Option<Type> {
    list_types().find(|array| get_array_element(array).as_ref() == Some(element))
}

/// Returns the result of the SQL function `format_type`, which spells out a missing time zone.
pub(crate) fn format_catalog_type(postgres_type: &Type, modifier: i32) -> String {
    let name = format_type(postgres_type, modifier);
    let (base, brackets) = name.split_at(name.find('[').unwrap_or(name.len()));
    let zone = if matches!(base, "time" | "timestamp") { " without time zone" } else { "" };
    format!("{base}{zone}{brackets}")
}

pub(crate) fn list_type_rows(table: &Definition) -> Vec<Row> {
    let create_row = |postgres_type: Type| {
        let (element, size) = (get_array_element(&postgres_type), get_type_size(&postgres_type));
        table.create_row([
            ("oid", postgres_type.oid().into()),
            ("typname", postgres_type.name().into()),
            ("typlen", i64::from(size).into()),
            ("typbyval", (1..=8).contains(&size).into()),
            (
                "typcategory",
                if element.is_some() { "A" } else { get_category(&postgres_type) }.into(),
            ),
            ("typinput", if element.is_some() { ARRAY_INPUT_FUNCTION.0 } else { 0 }.into()),
            ("typreceive", get_receiver_oid(&postgres_type).into()),
            ("typelem", element.map_or(0, |element| element.oid()).into()),
            ("typarray", find_array_type(&postgres_type).map_or(0, |array| array.oid()).into()),
        ])
    };
    list_types().map(create_row).collect()
}

fn get_category(scalar: &Type) -> &'static str {
    match *scalar {
        Type::BOOL => "B",
        Type::DATE | Type::TIME | Type::TIMESTAMP | Type::TIMESTAMPTZ => "D",
        Type::INT2 | Type::INT4 | Type::INT8 | Type::OID => "N",
        Type::FLOAT4 | Type::FLOAT8 | Type::NUMERIC => "N",
        Type::TEXT | Type::VARCHAR | Type::BPCHAR | Type::NAME => "S",
        Type::INTERVAL => "T",
        Type::CHAR => "Z",
        _ => "U",
    }
}
