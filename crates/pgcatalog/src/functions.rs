//! PostgreSQL's system information functions.

use std::collections::HashSet;

use arrow::datatypes::FieldRef;
use shoal_core::{Error, ErrorKind, Result};
use shoal_sql::TrinoType;
use shoal_sql::names::parse_qualified_name;

use crate::SettingChange;
use crate::backends::BackendRequest;
use crate::context::Context;
use crate::context::get_namespace_oid;
use crate::definitions::PG_CATALOG;
use crate::memory::{PARSER_BYTES_PER_BYTE, reserve_bytes};
use crate::trino_tables::format_type_name;
use crate::type_catalog::{find_type_by_oid, format_catalog_type};
use crate::types::{TypeDigits, get_column_comment};
use crate::value::{ObjectKind, SqlType, Value};
use shoal_sql::TEMPORARY_NAMESPACE;

/// Receives values of the function's parameter types.
type Implementation = fn(&Context, &[Value]) -> Result<Value>;

pub(crate) struct Function {
    pub(crate) parameter_types: Vec<SqlType>,
    pub(crate) return_type: SqlType,
    /// Whether the result is NULL, without a call, if an argument is.
    pub(crate) is_strict: bool,
    pub(crate) evaluate: Implementation,
}

/// Returns the result of a function that describes something that a lake does not have.
pub(crate) fn find_constant_function(name: &str) -> Option<(SqlType, Value)> {
    Some(match name {
        "obj_description"
        | "shobj_description"
        | "pg_get_constraintdef"
        | "pg_get_expr"
        | "pg_get_function_arguments"
        | "pg_get_function_identity_arguments"
        | "pg_get_function_result"
        | "pg_get_functiondef"
        | "pg_get_indexdef"
        | "pg_get_partition_constraintdef"
        | "pg_get_partkeydef"
        | "pg_get_ruledef"
        | "pg_get_serial_sequence"
        | "pg_get_statisticsobjdef_columns"
        | "pg_get_triggerdef"
        | "pg_tablespace_location" => (SqlType::Text, Value::Null),
        "_pg_char_max_length" => (SqlType::Integer, Value::Null),
        "pg_database_size"
        | "pg_indexes_size"
        | "pg_relation_size"
        | "pg_stat_get_numscans"
        | "pg_table_size"
        | "pg_total_relation_size" => (SqlType::BigInt, Value::Null),
        "pg_is_in_recovery" | "pg_is_other_temp_schema" | "pg_relation_is_publishable" => {
            (SqlType::Boolean, false.into())
        }
        "pg_collation_is_visible" | "pg_function_is_visible" | "pg_type_is_visible" => {
            (SqlType::Boolean, true.into())
        }
        "pg_client_encoding" | "pg_encoding_to_char" => (SqlType::Text, "UTF8".into()),
        _ => return None,
    })
}

pub(crate) fn find_function(name: &str, argument_count: usize) -> Option<Function> {
    use ObjectKind::{Class, Namespace, Role};
    use SqlType::*;
    let (parameter_types, return_type, evaluate): (_, _, Implementation) = match name {
        "_pg_datetime_precision" => (vec![Oid, Integer], Integer, |_, arguments| {
            Ok(find_digits(arguments).and_then(|it| it.datetime_precision).into())
        }),
        "_pg_numeric_precision" => (vec![Oid, Integer], Integer, |_, arguments| {
            Ok(find_digits(arguments).and_then(|it| it.precision).into())
        }),
        "_pg_numeric_precision_radix" => (vec![Oid, Integer], Integer, |_, arguments| {
            Ok(find_digits(arguments).and_then(|it| it.radix).into())
        }),
        "_pg_numeric_scale" => (vec![Oid, Integer], Integer, |_, arguments| {
            Ok(find_digits(arguments).and_then(|it| it.scale).into())
        }),
        "cancel_query" => (vec![Text], Boolean, |context, arguments| {
            Ok(context.cancel_query(get_text(arguments, 0).parse()?)?.into())
        }),
        "col_description" => (vec![Oid, Integer], Text, |context, arguments| {
            let column = find_column(context, arguments)?;
            Ok(column.as_deref().and_then(get_column_comment).into())
        }),
        "current_schemas" => (vec![Boolean], Text.to_array(), list_current_schemas),
        "current_setting" => {
            ([Text, Boolean].into_iter().take(argument_count.max(1)).collect(), Text, read_setting)
        }
        "format_type" => (vec![Oid, Integer], Text, format_type),
        "parse_ident" => (vec![Text], Text.to_array(), parse_identifier),
        "pg_backend_pid" => {
            (vec![], Integer, |context, _| Ok(context.process_id.map(i64::from).into()))
        }
        "pg_cancel_backend" | "pg_terminate_backend" => (vec![Integer], Boolean, cancel_backend),
        "pg_my_temp_schema" => (vec![], Oid, |context, _| {
            let has_objects = context.session.list_temporary_objects().next().is_some();
            Ok(if has_objects { get_namespace_oid(TEMPORARY_NAMESPACE) } else { 0 }.into())
        }),
        "pg_get_userbyid" => (vec![Oid], Text, |context, arguments| {
            Ok(context.format_object(Role, get_integer(arguments, 0))?.into())
        }),
        "pg_get_viewdef" => {
            let types = [OidAlias(Class), Boolean].into_iter().take(argument_count.max(1));
            (types.collect(), Text, |context, arguments| {
                let texts = context.load_view_texts([get_integer(arguments, 0)].into_iter())?;
                Ok(texts.into_values().next().into())
            })
        }
        "pg_size_pretty" => (vec![BigInt], Text, |_, arguments| {
            Ok(arguments[0].as_integer().map(format_size).into())
        }),
        "pg_table_is_visible" => (vec![OidAlias(Class)], Boolean, |context, arguments| {
            Ok(context.is_table_visible(get_integer(arguments, 0))?.into())
        }),
        // The type in Trino's listings, of the column that the arguments of `col_description` name.
        "pg_trino_type" => (vec![Oid, Integer], Text, |context, arguments| {
            let column = find_column(context, arguments)?;
            Ok(column.map(|it| format_type_name(&TrinoType::from_field(&it))).into())
        }),
        "set_config" => (vec![Text, Text, Boolean], Text, change_setting),
        "to_regclass" => (vec![Text], OidAlias(Class), |context, arguments| {
            Ok(context.find_object(Class, get_text(arguments, 0))?.into())
        }),
        "to_regnamespace" => (vec![Text], OidAlias(Namespace), |context, arguments| {
            Ok(context.find_object(Namespace, get_text(arguments, 0))?.into())
        }),
        "to_regtype" => (vec![Text], OidAlias(ObjectKind::Type), |context, arguments| {
            Ok(context.find_object(ObjectKind::Type, get_text(arguments, 0))?.into())
        }),
        _ => {
            let object_types = match name {
                "has_any_column_privilege" | "has_table_privilege" => vec![OidAlias(Class)],
                "has_column_privilege" => vec![OidAlias(Class), Text],
                "has_database_privilege"
                | "has_function_privilege"
                | "has_schema_privilege"
                | "has_sequence_privilege"
                | "pg_has_role" => vec![Text],
                _ => return None,
            };
            let role = (argument_count == object_types.len() + 2).then_some(OidAlias(Role));
            let check: Implementation = if name == "has_schema_privilege" {
                check_schema_privilege
            } else {
                check_privilege
            };
            (role.into_iter().chain(object_types).chain([Text]).collect(), Boolean, check)
        }
    };
    let is_strict = !matches!(name, "format_type" | "set_config");
    let function = Function { parameter_types, return_type, is_strict, evaluate };
    (function.parameter_types.len() == argument_count).then_some(function)
}

/// Uses the first unit in which the size rounds to less than 10,240.
fn format_size(byte_count: i64) -> String {
    const UNITS: [&str; 6] = ["bytes", "kB", "MB", "GB", "TB", "PB"];
    let round_size = |index: usize| {
        let unit_bytes = 1_i128 << (10 * index);
        (i128::from(byte_count) + i128::from(byte_count.signum()) * (unit_bytes / 2)) / unit_bytes
    };
    let index =
        (0..UNITS.len()).find(|it| round_size(*it).abs() < 10_240).unwrap_or(UNITS.len() - 1);
    format!("{} {}", round_size(index), UNITS[index])
}

fn get_integer(arguments: &[Value], index: usize) -> i64 {
    arguments[index].as_integer().unwrap_or(-1)
}

fn get_text(arguments: &[Value], index: usize) -> &str {
    arguments[index].as_text().unwrap_or_default()
}

/// `arguments` are a type's OID and its modifier.
fn find_digits(arguments: &[Value]) -> Option<TypeDigits> {
    let postgres_type = find_type_by_oid(get_integer(arguments, 0))?;
    Some(TypeDigits::new(&postgres_type, get_integer(arguments, 1) as i32))
}

/// `arguments` are a table's OID and a column's number.
fn find_column(context: &Context, arguments: &[Value]) -> Result<Option<FieldRef>> {
    let (oid, number) = (get_integer(arguments, 0), get_integer(arguments, 1));
    let Ok(index) = usize::try_from(number - 1) else { return Ok(None) };
    context.load_schemas([oid].into_iter())?;
    Ok(context.get_schema(oid).and_then(|schema| schema.fields().get(index).cloned()))
}

fn list_current_schemas(context: &Context, arguments: &[Value]) -> Result<Value> {
    let mut names = context.session.get_search_path();
    let existing = context.list_namespaces()?;
    let mut seen_names = HashSet::new();
    names.retain(|name| existing.contains(name) && seen_names.insert(name.clone()));
    if arguments[0] == true.into() && !names.iter().any(|name| name == PG_CATALOG) {
        names.insert(0, PG_CATALOG.to_owned());
    }
    Ok(names.into_iter().collect())
}

fn format_type(_: &Context, arguments: &[Value]) -> Result<Value> {
    let modifier = i32::try_from(get_integer(arguments, 1)).unwrap_or(-1);
    let format_oid = |oid| match find_type_by_oid(oid) {
        Some(postgres_type) => format_catalog_type(&postgres_type, modifier),
        None => if oid == 0 { "-" } else { "???" }.to_owned(),
    };
    Ok(arguments[0].as_integer().map(format_oid).into())
}

fn parse_identifier(_: &Context, arguments: &[Value]) -> Result<Value> {
    let text = get_text(arguments, 0);
    reserve_bytes(text.len() * PARSER_BYTES_PER_BYTE)?;
    let error =
        || Error::new(ErrorKind::InvalidParameter, format!("{text:?} is not an identifier"));
    Ok(parse_qualified_name(text).ok_or_else(error)?.into_iter().collect())
}

fn check_schema_privilege(context: &Context, arguments: &[Value]) -> Result<Value> {
    let name = get_text(arguments, arguments.len() - 2);
    // Callers take an OID from `pg_namespace`, which has only the schemas that they may use.
    let is_usable = name.parse::<u32>().is_ok()
        || name == "public"
        || context
            .session
            .get_grants()
            .can_list_namespace(&context.session.qualify_namespace(name))
        || context.list_namespaces()?.iter().any(|namespace| namespace == name);
    if is_usable { check_privilege(context, arguments) } else { Ok(false.into()) }
}

/// A session sees only the objects that it may read, and may change none.
fn check_privilege(_: &Context, arguments: &[Value]) -> Result<Value> {
    let privileges = get_text(arguments, arguments.len() - 1).to_lowercase();
    let is_granted = |name: &str| matches!(name.trim(), "connect" | "execute" | "select" | "usage");
    Ok(privileges.split(',').any(is_granted).into())
}

fn cancel_backend(context: &Context, arguments: &[Value]) -> Result<Value> {
    let process_id = Some(get_integer(arguments, 0) as i32);
    let request = BackendRequest { process_id, is_cancellation: true, ..BackendRequest::default() };
    Ok((!context.request_backends(request)?.is_empty()).into())
}

fn change_setting(context: &Context, arguments: &[Value]) -> Result<Value> {
    let name = (arguments[0].as_text())
        .ok_or_else(|| Error::new(ErrorKind::InvalidParameter, "set_config needs a name"))?;
    let change = SettingChange {
        name: name.to_owned(),
        value: arguments[1].as_text().map(str::to_owned),
        is_local: arguments[2] == true.into(),
    };
    change.apply_to(&mut context.changed_session.borrow_mut())?;
    context.setting_changes.borrow_mut().push(change);
    read_setting(context, arguments)
}

fn read_setting(context: &Context, arguments: &[Value]) -> Result<Value> {
    match context.changed_session.borrow().show(get_text(arguments, 0)) {
        Err(_) if arguments.get(1) == Some(&true.into()) => Ok(Value::Null),
        setting => Ok(setting?.value.into()),
    }
}
