//! The `RANGE` frames whose bounds PostgreSQL's arithmetic would compute otherwise than Trino's.

use datafusion::common::Result;
use datafusion::logical_expr::Expr;
use itertools::Itertools;
use shoal_functions::window::check_offset;

use super::TrinoType::*;
use crate::dialects::Dialect;
use crate::types::keys::get_sort_key;
use crate::types::windows::Frame;
use crate::types::{Bound, SortKey, Typer, create_unsupported_error};

impl Typer {
    /// Returns the key, the start and the end of `frame`, or `None` if PostgreSQL's rule applies.
    pub(in crate::types) fn find_trino_range(
        &self,
        key: &SortKey,
        frame: &Frame,
    ) -> Result<Option<[Expr; 3]>> {
        let key_type = key.value.get_trino_type();
        let differs = |offset: &Bound| match (&key_type, offset.get_trino_type()) {
            (Real | Time(_) | TimestampTz(_, None), _) => true,
            (Timestamp(_) | TimestampTz(..), IntervalYearToMonth) => true,
            (Decimal(..), offset_type) => offset_type.is_float(),
            (_, offset_type) => {
                key_type.is_integer() && offset_type.is_number() && !offset_type.is_integer()
            }
        };
        if self.dialect != Dialect::Trino || !frame.offsets.iter().flatten().any(differs) {
            return Ok(None);
        }
        let mut values = vec![key.value.clone(); 3];
        for (index, offset) in frame.offsets.iter().enumerate() {
            let Some(offset) = offset else { continue };
            match self.evaluate_constant(&offset.expr)? {
                _ if self.is_describing() => {}
                Some(constant) => drop(check_offset(constant)?),
                None => {
                    return Err(create_unsupported_error("a RANGE offset that is not constant"));
                }
            }
            let operator = frame.get_operator(index, key);
            values[index + 1] =
                self.bind_trino_arithmetic(key.value.clone(), operator, offset.clone())?;
        }
        let values = match key_type {
            TimestampTz(..) => values,
            _ => self.unify_trino_values(values, "a RANGE frame")?.0,
        };
        let keys: Vec<_> = values.iter().map(get_sort_key).try_collect()?;
        Ok(keys.try_into().ok())
    }
}
