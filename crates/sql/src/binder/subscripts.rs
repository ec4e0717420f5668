//! Subscripts of arrays, maps and `jsonb`.

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::functions_aggregate::first_last::first_value_udaf;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::planner::{PlannerResult, RawFieldAccessExpr};
use datafusion::logical_expr::{Expr, ExprSchemable, GetFieldAccess, Operator, lit, when};

use super::types::{Category, Operand};
use super::{Binder, call_builtin, create_signature_error};
use crate::kernels::json::binary::JSONB;
use crate::kernels::numeric::get_scale;
use crate::kernels::{lists, nth_element};

impl Binder {
    /// DataFusion counts a negative subscript from the end. In PostgreSQL it is out of bounds.
    pub(super) fn bind_subscript(
        &self,
        mut raw: RawFieldAccessExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawFieldAccessExpr>> {
        let data_type = raw.expr.get_type(schema).unwrap_or(DataType::Null);
        // DataFusion takes a string, such as the value of an untyped parameter, for a field's name.
        if let (DataType::List(_), GetFieldAccess::NamedStructField { name }) =
            (&data_type, &raw.field_access)
            && name.to_string().parse::<i64>().is_ok()
        {
            raw.field_access = GetFieldAccess::ListIndex { key: Box::new(lit(name.clone())) };
        }
        let bind_key = |key| {
            let map = Operand { expr: raw.expr.clone(), data_type: data_type.clone() };
            self.bind_element_at(map, Operand::new(key, schema)?).map(PlannerResult::Planned)
        };
        let bounds = match (&data_type, &mut raw.field_access) {
            (DataType::Map(..) | &JSONB, GetFieldAccess::ListIndex { key }) => {
                return bind_key((**key).clone());
            }
            (DataType::Map(..) | &JSONB, GetFieldAccess::NamedStructField { name }) => {
                return bind_key(lit(name.clone()));
            }
            (DataType::List(_), GetFieldAccess::ListIndex { key })
                if let Some(element) = bind_early_element(&raw.expr, key) =>
            {
                return Ok(PlannerResult::Planned(element));
            }
            (DataType::List(_), GetFieldAccess::ListIndex { key }) => vec![(key, 0_i64)],
            (DataType::List(_), GetFieldAccess::ListRange { start, stop, .. }) => {
                vec![(start, 1), (stop, 0)]
            }
            _ => Vec::new(),
        };
        for (bound, minimum) in bounds {
            let index =
                self.convert(Operand::new(std::mem::take(bound), schema)?, &DataType::Int64)?;
            **bound = when(index.clone().lt(lit(minimum)), lit(minimum)).otherwise(index)?;
        }
        Ok(match raw.field_access {
            // DataFusion would replace `array_agg` with `nth_value`, which ignores `DISTINCT`.
            GetFieldAccess::ListIndex { key } if matches!(data_type, DataType::List(_)) => {
                PlannerResult::Planned(call_builtin("array_element", vec![raw.expr, *key]))
            }
            _ => PlannerResult::Original(raw),
        })
    }

    /// Converts `key` to the key type of `map_type`. A decimal that this would round becomes NULL.
    pub(super) fn convert_map_key(&self, map_type: &DataType, mut key: Operand) -> Result<Expr> {
        let DataType::Map(entries, _) = map_type else { return Ok(key.expr) };
        let DataType::Struct(fields) = entries.data_type() else { return Ok(key.expr) };
        let key_type = fields[0].data_type();
        self.keep_literal_scale(&mut key, key_type)?;
        let converted = self.convert_operand(key.clone(), key_type.clone())?;
        if get_scale(&key.data_type) <= get_scale(key_type) {
            return Ok(converted.expr);
        }
        when(self.bind_comparison(converted.clone(), Operator::Eq, key)?, converted.expr).end()
    }

    /// Binds Trino's `element_at`, in which a negative index counts from the end.
    pub(super) fn bind_element_at(&self, collection: Operand, key: Operand) -> Result<Expr> {
        let has_key_type =
            |key_type| key.is_untyped() || key.get_category() <= Category::from_type(key_type);
        match &collection.data_type {
            DataType::List(_) if has_key_type(&DataType::Int64) => Ok(call_builtin(
                "array_element",
                vec![collection.expr, self.convert(key, &DataType::Int64)?],
            )),
            DataType::Map(entries, _)
                if let DataType::Struct(fields) = entries.data_type()
                    && has_key_type(fields[0].data_type()) =>
            {
                let key = self.convert_map_key(&collection.data_type, key)?;
                lists::LOOK_UP_KEY.call([collection.expr, key], fields[1].data_type())
            }
            &JSONB => self.bind_json_function("$jsonb_subscript", vec![collection, key]),
            _ => Err(create_signature_error("a subscript or element_at", [&collection, &key])),
        }
    }
}

/// Binds `array_agg(…)[index]` for a small constant `index` to an aggregate that does not keep the whole
/// group in memory.
fn bind_early_element(array: &Expr, index: &Expr) -> Option<Expr> {
    let Expr::AggregateFunction(AggregateFunction { func, params }) = array else { return None };
    let position = match *index.as_literal()? {
        ScalarValue::Int32(position) => position?.into(),
        ScalarValue::Int64(position) => position?,
        _ => return None,
    };
    let mut params = params.clone();
    let func = match position {
        _ if func.name() != "array_agg" || params.distinct => return None,
        1 => first_value_udaf(),
        2..=nth_element::MAX_POSITION if params.null_treatment.is_none() => {
            params.args.push(lit(position));
            nth_element::create_function()
        }
        _ => return None,
    };
    Some(Expr::AggregateFunction(AggregateFunction { func, params }))
}
