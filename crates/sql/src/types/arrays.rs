//! Arrays and maps: their construction, subscripts, and the functions that search them.

use std::cmp::Ordering;

use arrow::datatypes::DataType;
use datafusion::common::utils::list_ndims;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, Operator, cast, lit};
use itertools::Itertools;
use shoal_functions::json::operators;
use shoal_functions::{buckets, characters, decimals, find_kernel, floats, lists, nested, series};

use super::common_type::Purpose;
use super::keys::{
    extract_bitwise_key, extract_key, extract_sort_key, has_equality_key, refuse_nested_keys,
};
use super::rows::check_field_names;
use super::{
    Bound, CharType, INTERVAL, JSONB, Kind, Modifier, SqlType, TIMESTAMP, Typer, call_function,
    call_kernel, create_case, create_list_type, create_signature_error, create_timestamptz_type,
    create_unsupported_error, is_stored,
};
use crate::dialects::Dialect;

impl Typer {
    /// Binds `ARRAY[elements…]`.
    pub(crate) fn bind_array(&self, elements: Vec<Bound>) -> Result<Bound> {
        // The context decides the element type of an array that has only NULLs.
        if elements.iter().all(|it| it.get_type().is_null() && it.expr.as_literal().is_some()) {
            return call_function("make_array", elements);
        }
        let (elements, sql_type) = self.unify(elements, "an array")?;
        let elements = elements.into_iter().map(|expr| Bound { expr, sql_type: sql_type.clone() });
        let array = call_function("make_array", elements.collect())?;
        Ok(match sql_type.modifier {
            Modifier::Char(_) | Modifier::Varchar => array.with_modifier(sql_type.modifier),
            _ => array,
        })
    }

    pub(crate) fn create_empty_array(&self, element_type: &SqlType) -> Bound {
        Bound::from_value(ScalarValue::List(ScalarValue::new_list_nullable(
            &[],
            &element_type.data_type,
        )))
    }

    /// Binds `make_map(key, value, …)`.
    pub(super) fn bind_map(&self, name: &str, arguments: Vec<Bound>) -> Result<Bound> {
        if !arguments.len().is_multiple_of(2) {
            return Err(create_signature_error(name, &arguments));
        }
        let (keys, values) = arguments.into_iter().tuples().unzip();
        self.bind_map_of_arrays(name, [self.bind_array(keys)?, self.bind_array(values)?])
    }

    /// Binds `map(keys, values)`.
    pub(super) fn bind_map_of_arrays(&self, _: &str, arrays: [Bound; 2]) -> Result<Bound> {
        let modifier = CharType::describe_entries(arrays.each_ref().map(Some));
        let arrays = arrays.into_iter().map(Bound::trim_char).try_collect()?;
        Ok(self.call_converting("map", arrays)?.with_modifier(modifier))
    }

    /// Binds `map_keys` or `map_values`.
    pub(super) fn bind_map_parts(&self, name: &str, [map]: [Bound; 1]) -> Result<Bound> {
        let index = usize::from(name == "map_values");
        let char_type = map.sql_type.get_entry_types().and_then(|it| it[index].get_char_type());
        Ok(self.call_converting(name, vec![map])?.with_char_type(char_type))
    }

    /// Returns the entries of a map as an array of rows.
    pub(super) fn bind_entries(&self, name: &str, [map]: [Bound; 1]) -> Result<Bound> {
        let DataType::Map(entries, _) = &map.sql_type.data_type else {
            return Err(create_signature_error(&format!("function {name}"), [&map]));
        };
        call_kernel(lists::LIST_ENTRIES, [map.expr], &create_list_type(entries.data_type().clone()))
    }

    /// Returns the array whose elements are the rows of `unnest(collection)`.
    pub(super) fn bind_unnested_array(&self, _: &str, [collection]: [Bound; 1]) -> Result<Bound> {
        refuse_dimensions("unnest", &collection)?;
        if collection.get_kind() == Kind::Array {
            Ok(collection)
        } else {
            self.bind_entries("unnest", [collection])
        }
    }

    /// Binds `width_bucket(value, thresholds)`.
    pub(super) fn bind_thresholds(
        &self,
        _: &str,
        [value, thresholds]: [Bound; 2],
    ) -> Result<Bound> {
        if value.get_kind() == Kind::Array {
            return Err(create_signature_error("function width_bucket", [&value, &thresholds]));
        }
        let arguments = [extract_key(value)?.expr, map_elements(thresholds, extract_key)?.expr];
        call_kernel(buckets::OF_THRESHOLDS, arguments, &DataType::Int32)
    }

    /// Binds Trino's `element_at` of a map or `jsonb`.
    pub(super) fn bind_map_element(&self, name: &str, [map, key]: [Bound; 2]) -> Result<Bound> {
        match map.get_kind() {
            Kind::Map | Kind::Jsonb => self.bind_subscript(map, key),
            _ => Err(create_signature_error(&format!("function {name}"), [&map, &key])),
        }
    }

    /// Gives arrays and elements one element type. `array_flags` tells which `values` are arrays.
    pub(super) fn unify_elements(
        &self,
        name: &str,
        values: &mut [&mut Bound],
        array_flags: &[bool],
    ) -> Result<()> {
        let char_type = CharType::find_common(&values.iter().map(|it| &**it).collect_vec())
            .filter(|_| self.dialect == Dialect::Postgres)
            .map(|it| CharType { has_typmod: false, ..it });
        let first = values.iter().find(|it| !it.is_unknown());
        let is_varchar = first.is_some_and(|it| it.sql_type.modifier == Modifier::Varchar);
        for (value, is_array) in values.iter_mut().zip(array_flags) {
            if let (Some(_), Expr::Placeholder(placeholder)) = (char_type, &value.expr) {
                self.record_varchar_parameter(placeholder, *is_array);
            }
            **value = match char_type {
                Some(char_type) if *is_array => {
                    self.convert_to_char(self.parse_char_array(value.clone())?, char_type)?
                }
                Some(char_type) => self.convert_to_char(value.clone(), char_type)?,
                None => value.clone().trim_char()?,
            };
        }
        self.convert_elements(name, values, array_flags)?;
        let modifier = char_type.map(Modifier::Char).or(is_varchar.then_some(Modifier::Varchar));
        values.iter_mut().for_each(|it| **it = it.clone().with_text_modifier(modifier));
        Ok(())
    }

    fn convert_elements(
        &self,
        name: &str,
        values: &mut [&mut Bound],
        array_flags: &[bool],
    ) -> Result<()> {
        let get_element = |value: &Bound, is_array: bool| match value.sql_type.get_element_type() {
            Some(sql_type)
                if is_array && sql_type.kind == Kind::Text && self.converts_implicitly(value) =>
            {
                Some(Bound::create_element(sql_type.with_modifier(Modifier::PartitionValue)))
            }
            element_type if is_array => element_type.map(Bound::create_element),
            _ => Some(value.clone()),
        };
        let list_elements = |values: &[&mut Bound]| {
            values
                .iter()
                .zip(array_flags)
                .filter_map(|(value, is_array)| get_element(value, *is_array))
                .collect_vec()
        };
        let elements = list_elements(values);
        if elements.iter().any(|it| it.get_type().is_nested()) {
            // DataFusion decides how arrays with different numbers of dimensions combine.
            elements.iter().tuple_windows().try_for_each(|(left, right)| {
                check_field_names(left.get_type(), right.get_type())
            })?;
            if elements.iter().any(|it| it.get_kind() == Kind::Array) {
                return Ok(());
            }
        }
        let array_type =
            self.unify_types(&elements, Purpose::Comparison, name)?.create_array_type();
        for (value, _) in values.iter_mut().zip(array_flags).filter(|(_, is_array)| **is_array) {
            **value = self.convert_like(value.clone(), &array_type)?;
        }
        let common = self.unify_types(&list_elements(values), Purpose::Selection, name)?;
        for (value, is_array) in values.iter_mut().zip(array_flags) {
            if get_element(value, *is_array)
                .is_none_or(|it| it.is_unknown() || *it.get_type() != common.data_type)
            {
                let target = if *is_array { common.create_array_type() } else { common.clone() };
                **value = self.convert_operand(value.clone(), target.data_type)?;
            }
        }
        Ok(())
    }

    /// Binds `||` with an array. PostgreSQL reads a string literal as an array here.
    pub(super) fn concatenate_arrays(&self, mut left: Bound, mut right: Bound) -> Result<Bound> {
        let (name, array_flags) =
            match list_ndims(left.get_type()).cmp(&list_ndims(right.get_type())) {
                _ if left.is_unknown() || right.is_unknown() => ("array_concat", [true, true]),
                Ordering::Equal => ("array_concat", [true, true]),
                Ordering::Less => ("array_prepend", [false, true]),
                Ordering::Greater => ("array_append", [true, false]),
            };
        self.unify_elements("operator ||", &mut [&mut left, &mut right], &array_flags)?;
        let modifier = left.get_text_modifier();
        Ok(call_function(name, vec![left, right])?.with_text_modifier(modifier))
    }

    /// Binds DataFusion's function `name`, which finds its second argument, or the elements of that, in an array.
    pub(super) fn bind_array_search(&self, name: &str, mut arguments: Vec<Bound>) -> Result<Bound> {
        if name == "array_position"
            && arguments[0].expr.as_literal().is_some_and(ScalarValue::is_null)
        {
            return Bound::create_null(&DataType::UInt64);
        }
        refuse_searched_type(arguments[0].get_type())?;
        if name != "array_has" {
            refuse_dimensions(name, &arguments[0])?;
        }
        let is_known =
            arguments[0].expr.clone().is_not_null().and(arguments[1].expr.clone().is_not_null());
        // `array_position` cannot compare rows, and all of them compare floats by their bits.
        let extract_key = match arguments[0].sql_type.get_element_type().map(|it| it.kind) {
            Some(Kind::Row | Kind::Struct) if name.starts_with("array_position") => {
                extract_sort_key
            }
            _ => extract_bitwise_key,
        };
        arguments[0] = map_elements(arguments[0].clone(), extract_key)?;
        arguments[1] = match name {
            "array_has_all" | "array_has_any" => map_elements(arguments[1].clone(), extract_key)?,
            _ => extract_key(arguments[1].clone())?,
        };
        let result = self.call_converting(name, arguments)?;
        // Beside an empty array, DataFusion's result for NULL depends on which argument is a constant.
        Ok(if name.starts_with("array_has") { result.guard_with(is_known) } else { result })
    }

    /// Binds DataFusion's function `name`, which compares the elements of an array and returns some of them.
    pub(super) fn bind_array_selection(
        &self,
        name: &str,
        mut arguments: Vec<Bound>,
    ) -> Result<Bound> {
        refuse_searched_type(arguments[0].get_type())?;
        if arguments[0].is_untrimmed_char() {
            match (name, &mut arguments[..]) {
                ("array_max" | "array_min" | "array_sort", _) => {}
                ("array_remove_all" | "array_replace_all", [array, value, ..]) => {
                    array.expr = characters::MATCH_PADDING
                        .call([array.expr.clone(), value.expr.clone()], array.get_type())?;
                }
                _ => {
                    arguments = arguments.into_iter().map(Bound::trim_keeping_type).try_collect()?
                }
            }
        }
        if !matches!(name, "array_max" | "array_min" | "array_sort")
            && has_equality_key(arguments[0].get_type())
        {
            if let ("array_remove_all" | "array_replace_all", [array, value, ..]) =
                (name, &mut arguments[..])
                && value.get_kind() == Kind::Numeric
            {
                array.expr = decimals::MATCH_SCALES
                    .call([array.expr.clone(), value.expr.clone()], array.get_type())?;
            } else {
                // PostgreSQL lacks the other functions, whose results lose their trailing zeros.
                arguments = arguments.into_iter().map(extract_bitwise_key).try_collect()?;
            }
        }
        if let ("array_remove_all" | "array_replace_all", [array, value, ..]) =
            (name, &mut arguments[..])
        {
            refuse_dimensions(name, array)?;
            if value.get_kind() == Kind::Float {
                // Unless the zeros are all replaced, they keep their signs.
                let normalized = floats::NORMALIZE.call([array.expr.clone()], array.get_type())?;
                *value = extract_bitwise_key(value.clone())?;
                array.expr = create_case(
                    value.expr.clone().eq(lit(0.0)),
                    normalized,
                    Some(array.expr.clone()),
                );
            }
        }
        self.call_converting(name, arguments)
    }

    /// Binds DataFusion's function `name`, which in PostgreSQL would read the innermost elements.
    pub(super) fn bind_flat_function(&self, name: &str, arguments: Vec<Bound>) -> Result<Bound> {
        refuse_dimensions(name, &arguments[0])?;
        self.call_converting(name, arguments)
    }

    /// Binds `collection[key]`.
    pub(crate) fn bind_subscript(&self, collection: Bound, key: Bound) -> Result<Bound> {
        match collection.get_kind() {
            Kind::Array => {
                // An array of a Hive or Delta table declares `char(n)` on its element's field.
                let element_type = collection.sql_type.get_element_type();
                let modifier = collection
                    .get_text_modifier()
                    .or(element_type.and_then(|it| it.get_char_type()).map(Modifier::Char));
                let element =
                    call_function("array_element", vec![collection, self.clamp_index(key, 0)?])?;
                Ok(element.with_text_modifier(modifier))
            }
            Kind::Row | Kind::Struct if let Some(name) = self.get_literal_text(&key) => {
                self.bind_field(collection, name)
            }
            Kind::Jsonb => {
                let arguments = [collection.expr, self.convert_to_text(key)?.expr, lit("path")];
                call_kernel(operators::SELECT, arguments, &JSONB)
            }
            _ if let Some([_, value_type]) = collection.sql_type.get_entry_types() => {
                let key = self.convert_map_key(&collection, key)?;
                Ok(Bound {
                    expr: lists::LOOK_UP_KEY
                        .call([collection.expr, key.expr], &value_type.data_type)?,
                    sql_type: value_type,
                })
            }
            _ => Err(create_signature_error("a subscript", [&collection, &key])),
        }
    }

    /// Binds `array[start:stop]`.
    pub(crate) fn bind_slice(
        &self,
        array: Bound,
        start: Option<Bound>,
        stop: Option<Bound>,
    ) -> Result<Bound> {
        let start = self.clamp_index(start.unwrap_or(Bound::from_value(1.into())), 1)?;
        let stop = self.clamp_index(stop.unwrap_or(Bound::from_value(i32::MAX.into())), 0)?;
        self.bind_flat_function("array_slice", vec![array, start, stop])
    }

    /// DataFusion counts a negative subscript from the end. In PostgreSQL it is out of bounds.
    fn clamp_index(&self, index: Bound, minimum: i64) -> Result<Bound> {
        let index = self.convert_implicitly("a subscript", index, &DataType::Int64)?;
        Ok(Bound::new(
            create_case(index.clone().lt(lit(minimum)), lit(minimum), Some(index)),
            DataType::Int64,
        ))
    }

    /// Converts `key` to the key type of `map`. A number that this would round becomes NULL.
    fn convert_map_key(&self, map: &Bound, key: Bound) -> Result<Bound> {
        let accepts_key = |it: &SqlType| {
            key.get_kind() <= it.kind || key.get_kind().is_numeric() && it.kind.is_numeric()
        };
        let Some([key_type, _]) = map.sql_type.get_entry_types().filter(|[it, _]| accepts_key(it))
        else {
            return Err(create_signature_error("a subscript or element_at", [map, &key]));
        };
        let key = match key_type.get_char_type() {
            Some(_) => {
                let operands = vec![key, Bound::create_element(key_type.clone())];
                self.trim_compared_chars(operands)?.remove(0)
            }
            None => key,
        };
        let key = self.convert_like(key, &key_type)?;
        let converted = self.convert_operand(key.clone(), key_type.data_type)?;
        if !key.get_kind().is_numeric() || key.get_type() == converted.get_type() {
            return Ok(converted);
        }
        let is_exact = self.bind_comparison(converted.clone(), Operator::Eq, key)?;
        Ok(converted.guard_with(is_exact.expr))
    }

    pub(super) fn bind_map_extract(&self, name: &str, [map, key]: [Bound; 2]) -> Result<Bound> {
        let key = self.convert_map_key(&map, key)?;
        let char_type = map.sql_type.get_entry_types().and_then(|it| it[1].get_char_type());
        Ok(call_function(name, vec![map, key])?.with_char_type(char_type))
    }

    /// Converts the start and the stop of a series of timestamps to their common type.
    pub(crate) fn type_series_bounds(&self, mut arguments: Vec<Bound>) -> Result<Vec<Bound>> {
        let [start, stop, step] = &mut arguments[..] else { return Ok(arguments) };
        let common = match self.find_operand_type([&*start, &*stop]) {
            Some(common @ DataType::Timestamp(..)) => common,
            Some(DataType::Date32) => create_timestamptz_type(),
            None if step.get_kind() == Kind::Interval => create_timestamptz_type(),
            _ => return Ok(arguments),
        };
        for (value, target) in [(start, common.clone()), (stop, common), (step, INTERVAL)] {
            *value = self.convert_operand(value.clone(), target)?;
        }
        Ok(arguments)
    }

    /// Binds `generate_series(start, stop[, step])` as an array.
    pub(super) fn bind_series(&self, _: &str, arguments: Vec<Bound>) -> Result<Bound> {
        let mut arguments = self.type_series_bounds(arguments)?;
        let (element_type, zone) = match arguments.iter().map(Bound::get_kind).collect_vec()[..] {
            [Kind::Timestamp, Kind::Timestamp, Kind::Interval] => (TIMESTAMP, lit("UTC")),
            [Kind::TimestampTz, Kind::TimestampTz, Kind::Interval] => {
                (create_timestamptz_type(), self.get_zone_literal())
            }
            _ if arguments.iter().all(|it| it.is_unknown() || it.get_kind() == Kind::Integer) => {
                let common = self.find_operand_type(&arguments).unwrap_or(DataType::Int32);
                arguments.resize(3, Bound::from_value(1.into()));
                arguments = arguments
                    .into_iter()
                    .map(|it| self.convert_operand(it, common.clone()))
                    .try_collect()?;
                (common, lit("UTC"))
            }
            _ => return Err(create_signature_error("generate_series", &arguments)),
        };
        let arguments = arguments.into_iter().map(|it| it.expr).chain([zone]);
        call_kernel(series::GENERATE, arguments, &create_list_type(element_type))
    }

    /// Binds `range`, which is a series without its stop.
    pub(super) fn bind_range(&self, name: &str, arguments: Vec<Bound>) -> Result<Bound> {
        if arguments.len() < 3
            || !arguments.iter().any(|it| matches!(it.get_type(), DataType::Timestamp(..)))
        {
            return self.call_converting(name, arguments);
        }
        let arguments = self.type_series_bounds(arguments)?;
        let stop = arguments[1].clone();
        call_function("array_remove", vec![self.bind_series(name, arguments)?, stop])
    }

    /// Binds Trino's `sequence`. The default step is one, or one day, towards the stop.
    pub(super) fn bind_sequence(&self, name: &str, mut arguments: Vec<Bound>) -> Result<Bound> {
        let common = self.find_operand_type(&arguments[..2]).unwrap_or(DataType::Int64);
        if let [start, stop] = &arguments[..] {
            let create_step = |count| match common.is_integer() {
                true => ScalarValue::from(count),
                false => ScalarValue::new_interval_mdn(0, count, 0),
            };
            let [start, stop] =
                [start, stop].map(|it| self.convert_operand(it.clone(), common.clone()));
            let is_ascending = self.bind_comparison(start?, Operator::LtEq, stop?)?.expr;
            let step = Bound::from_value(create_step(1));
            arguments.push(
                step.map_expr(|it| create_case(is_ascending, it, Some(lit(create_step(-1))))),
            );
        }
        match Kind::from_type(&common) {
            Kind::Integer => {
                arguments[0] = self.convert_operand(arguments[0].clone(), DataType::Int64)?;
                self.bind_series(name, arguments)
            }
            Kind::Date | Kind::Timestamp => {
                let arguments = arguments.into_iter().zip([TIMESTAMP, TIMESTAMP, INTERVAL]);
                let arguments: Vec<_> =
                    arguments.map(|(it, target)| self.convert(it, &target)).try_collect()?;
                let values = call_kernel(
                    series::GENERATE_MULTIPLES,
                    arguments,
                    &create_list_type(TIMESTAMP),
                )?;
                Ok(values.cast_to(&create_list_type(common)))
            }
            _ => Err(create_signature_error("function sequence", &arguments[..2])),
        }
    }
}

/// Applies `convert`, which returns a chain of casts and kernels around its operand, to each element of `array`.
pub(crate) fn map_elements(
    array: Bound,
    convert: impl FnOnce(Bound) -> Result<Bound>,
) -> Result<Bound> {
    let Some(element) = array.sql_type.get_element_type().map(Bound::create_element) else {
        return Ok(array);
    };
    let converted = convert(element.clone())?;
    if converted.expr == element.expr {
        return Ok(array);
    }
    match lift_conversion(converted.expr, array.expr)? {
        Some(expr) => Ok(Bound { expr, sql_type: converted.sql_type.create_array_type() }),
        None => Err(create_unsupported_error(format!(
            "a cast of {} to {}[]",
            array.sql_type, converted.sql_type
        ))),
    }
}

/// Applies `convert` to `value`, or to the innermost elements of an array.
pub(super) fn map_scalars(
    value: Bound,
    convert: &impl Fn(Bound) -> Result<Bound>,
) -> Result<Bound> {
    match value.sql_type.get_element_type() {
        Some(_) => map_elements(value, |element| map_scalars(element, convert)),
        None => convert(value),
    }
}

/// Returns `None` if `conversion` is no chain of casts and kernels.
fn lift_conversion(conversion: Expr, array: Expr) -> Result<Option<Expr>> {
    Ok(match conversion {
        Expr::Column(_) => Some(array),
        Expr::Cast(step) => lift_conversion(*step.expr, array)?
            .map(|it| cast(it, create_list_type(step.field.data_type().clone()))),
        Expr::ScalarFunction(ScalarFunction { func, mut args })
            if find_kernel(func.name()).is_some() =>
        {
            let Some(Expr::Literal(type_marker, _)) = args.pop() else { return Ok(None) };
            let index = args.iter().position(|it| it.as_literal().is_none()).unwrap_or(0);
            let Some(operand) = lift_conversion(std::mem::take(&mut args[index]), array)? else {
                return Ok(None);
            };
            args[index] = operand;
            args.push(lit(func.name()));
            Some(lists::MAP_ELEMENTS.call(args, &create_list_type(type_marker.data_type()))?)
        }
        _ => None,
    })
}

/// Refuses a use of a multidimensional array in which it differs from a list of lists. PostgreSQL searches
/// and unnests the innermost elements, and has no value for a single subscript. A table's list of lists
/// has no counterpart there and keeps DataFusion's meaning.
pub(crate) fn refuse_dimensions(construct: &str, array: &Bound) -> Result<()> {
    match array.get_type() {
        DataType::List(element) if element.data_type().is_list() && !is_stored(element) => {
            Err(create_unsupported_error(format!("{construct} of a multidimensional array")))
        }
        _ => Ok(()),
    }
}

/// DataFusion's array functions would compare maps by the order of their entries.
fn refuse_searched_type(data_type: &DataType) -> Result<()> {
    if nested::contains_map(data_type) {
        return Err(create_unsupported_error("searching or sorting an array that holds maps"));
    }
    refuse_nested_keys(data_type)
}
