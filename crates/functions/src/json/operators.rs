//! The operators that select a part of an encoded JSON value, test its keys or delete from it.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, LargeBinaryArray};
use arrow::compute::{cast, is_null, nullif};
use arrow::datatypes::DataType;
use datafusion::common::{DataFusionError, Result};
use itertools::Itertools;
use shoal_core::ErrorKind;

use super::binary::{Flavor, JSONB, Node, split_value};
use super::{follow_path, get_element, get_member, parse_json};
use crate::error::wrap_error;
use crate::{Arguments, Kernel};

/// `(jsonb, text[], literal member, element or path) -> jsonb`: `->` for one step, and `#>`.
pub const SELECT: Kernel = Kernel::new("pg.jsonb_select", |arguments| {
    map_values::<LargeBinaryArray, _>(arguments, |text, flavor, steps| {
        let parent = parse_json(text)?;
        let child = match (arguments.get_literal(2), steps) {
            ("member", [Some(key)]) => get_member(parent, key),
            // PostgreSQL stores a `jsonb` scalar as an array of one element.
            ("element", [Some("0" | "-1")])
                if flavor == Flavor::Jsonb && !text.starts_with(['[', '{']) =>
            {
                Some(parent)
            }
            ("element", [Some(index)]) => get_element(parent, index),
            _ => follow_path(parent, steps.iter().copied()),
        };
        child.map(|it| Ok(Node::parse(it.get())?.encode_with_text(it.get(), flavor))).transpose()
    })
});
/// `(jsonb, text[], literal any or all) -> boolean`: `?|` and `?&`.
pub const HAS_KEYS: Kernel = Kernel::new("pg.jsonb_has_keys", |arguments| {
    map_values::<BooleanArray, _>(arguments, |text, _, keys| {
        let root = Node::parse(text)?;
        let has_key = |key: &&str| match &root {
            Node::Object(members) => members.keys().any(|(_, other)| other == key),
            Node::Array(elements) => elements.iter().any(|element| element.is_string(key)),
            scalar => scalar.is_string(key),
        };
        let mut keys = keys.iter().flatten();
        Ok(Some(if arguments.get_literal(2) == "all" {
            keys.all(has_key)
        } else {
            keys.any(has_key)
        }))
    })
});
/// `(jsonb, text[], literal member, element or path) -> jsonb`: `-` and `#-`.
pub const DELETE: Kernel = Kernel::new("pg.jsonb_delete", |arguments| {
    map_values::<LargeBinaryArray, _>(arguments, |text, _, steps| {
        let mut root = Node::parse(text)?;
        match (arguments.get_literal(2), &mut root) {
            (_, Node::Scalar { .. }) => return Err(create_deletion_error("from a scalar")),
            ("element", Node::Object(_)) => {
                return Err(create_deletion_error("from an object by an integer index"));
            }
            ("member", Node::Object(members)) => {
                members.retain(|(_, key), _| !steps.contains(&Some(key)));
            }
            ("member", Node::Array(elements)) => {
                elements.retain(|it| !steps.iter().flatten().any(|key| it.is_string(key)));
            }
            _ => delete_path(&mut root, steps)?,
        }
        Ok(Some(root.encode_value()))
    })
});

/// Maps the rows in which neither the JSON value nor the array of text is NULL. A text stands for
/// an array of one element.
fn map_values<A: Array + FromIterator<Option<T>> + 'static, T>(
    arguments: &Arguments,
    apply: impl Fn(&str, Flavor, &[Option<&str>]) -> Result<Option<T>>,
) -> Result<ArrayRef> {
    let (values, keys) = (cast(&arguments.get_array(0)?, &JSONB)?, arguments.get_array(1)?);
    let lists = cast(&keys, &DataType::new_list(DataType::Utf8View, true))?;
    let lists = nullif(&lists, &is_null(&keys)?)?.as_list::<i32>().clone();
    let results = values.as_binary::<i64>().iter().zip(lists.iter()).map(|(value, list)| {
        let (Some((_, flavor, text)), Some(list)) = (value.and_then(split_value), list) else {
            return Ok(None);
        };
        apply(text, flavor, &list.as_string_view().iter().collect_vec())
    });
    Ok(Arc::new(results.collect::<Result<A>>()?))
}

fn delete_path(parent: &mut Node, path: &[Option<&str>]) -> Result<()> {
    let Some((step, rest)) = path.split_first() else { return Ok(()) };
    let step = step.ok_or_else(|| create_deletion_error("a path that contains NULL"))?;
    match parent {
        Node::Object(members) => {
            let key = (step.len(), step.to_owned());
            match members.get_mut(&key) {
                Some(child) if !rest.is_empty() => delete_path(child, rest)?,
                _ => drop(members.remove(&key)),
            }
        }
        Node::Array(elements) => {
            let index: isize = step.parse().map_err(|_| {
                wrap_error(
                    ErrorKind::InvalidText,
                    format!("path element {step:?} is not an integer"),
                )
            })?;
            let origin = if index < 0 { elements.len() } else { 0 };
            match origin.checked_add_signed(index).filter(|index| *index < elements.len()) {
                Some(index) if rest.is_empty() => drop(elements.remove(index)),
                Some(index) => delete_path(&mut elements[index], rest)?,
                None => {}
            }
        }
        Node::Scalar { .. } => {}
    }
    Ok(())
}

fn create_deletion_error(target: &str) -> DataFusionError {
    wrap_error(ErrorKind::InvalidParameter, format!("cannot delete {target}"))
}
