//! Rows whose columns are vectors.

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::compute::nullif;
use arrow::datatypes::{DataType, SchemaRef};
use arrow::error::ArrowError;

use crate::concat::concat_arrays;
use crate::selection::pack_mask;
use crate::{CodedVector, Codes, Values, Vector};

type Result<T, E = ArrowError> = std::result::Result<T, E>;

/// The counterpart of a [`RecordBatch`], in which any column may be coded.
#[derive(Clone, Debug)]
pub struct VectorBatch {
    schema: SchemaRef,
    columns: Vec<Vector>,
    row_count: usize,
}

impl VectorBatch {
    /// Fails unless `columns` have the types of `schema` and `row_count` rows.
    pub fn try_new(schema: SchemaRef, columns: Vec<Vector>, row_count: usize) -> Result<Self> {
        let expected = schema.fields().iter().map(|field| (field.data_type(), row_count));
        if !columns.iter().map(|it| (it.get_data_type(), it.get_row_count())).eq(expected) {
            let message = format!("expected {row_count} rows with the types of {schema}");
            return Err(ArrowError::InvalidArgumentError(message));
        }
        Ok(Self { schema, columns, row_count })
    }

    /// Returns the schema of the decoded rows.
    pub fn get_schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// Returns one vector for each field.
    pub fn get_columns(&self) -> &[Vector] {
        &self.columns
    }

    /// Returns the number of rows.
    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    /// Returns the size of the buffers, with the parts that only other slices use.
    pub fn get_memory_bytes(&self) -> usize {
        self.columns.iter().map(Vector::get_memory_bytes).sum()
    }

    /// Decodes the rows.
    pub fn to_batch(&self) -> Result<RecordBatch> {
        let columns = self.columns.iter().map(Vector::to_array).collect::<Result<_>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(self.row_count));
        RecordBatch::try_new_with_options(self.schema.clone(), columns, &options)
    }

    /// Replaces each column by one of the same type and length.
    pub fn map_columns<E: From<ArrowError>>(
        &self,
        map_column: impl FnMut(&Vector) -> Result<Vector, E>,
    ) -> Result<Self, E> {
        let columns = self.columns.iter().map(map_column).collect::<Result<_, E>>()?;
        Ok(Self::try_new(self.schema.clone(), columns, self.row_count)?)
    }

    /// Returns `row_count` rows from `start` on, without copying them.
    pub fn slice_rows(&self, start: usize, row_count: usize) -> Self {
        let columns = self.columns.iter().map(|it| it.slice_rows(start, row_count)).collect();
        Self { schema: self.schema.clone(), columns, row_count }
    }

    /// Returns consecutive slices of `max_row_count` rows, of which the last may be shorter.
    pub fn divide_rows(self, max_row_count: usize) -> impl Iterator<Item = Self> {
        (0..self.row_count)
            .step_by(max_row_count)
            .map(move |start| self.slice_rows(start, max_row_count.min(self.row_count - start)))
    }

    /// Returns the rows at `indices`, which must be in range.
    pub fn take_rows(&self, indices: &Codes) -> Result<Self> {
        let columns = self.columns.iter().map(|it| it.take_rows(indices)).collect::<Result<_>>()?;
        Ok(Self { schema: self.schema.clone(), columns, row_count: indices.get_count() })
    }

    /// Returns the rows of all `parts`, unless there is no part. Codes are copied even from one part.
    /// A column that is plain in all of them stays plain.
    pub fn concat(parts: &[Self]) -> Result<Option<Self>> {
        let Some(first) = parts.first() else { return Ok(None) };
        let concat_column = |index: usize| {
            let vectors = parts.iter().map(|part| &part.columns[index]);
            if vectors.clone().any(|vector| vector.as_coded().is_some()) {
                return Vector::concat(&Vec::from_iter(vectors.map(Vector::encode_values)));
            }
            let arrays = vectors.map(Vector::to_array).collect::<Result<Vec<_>>>()?;
            concat_arrays(&arrays).map(Vector::Plain)
        };
        let columns = (0..first.columns.len()).map(concat_column).collect::<Result<_>>()?;
        let row_count = parts.iter().map(|part| part.row_count).sum();
        Self::try_new(first.schema.clone(), columns, row_count).map(Some)
    }
}

impl From<RecordBatch> for VectorBatch {
    /// All columns are plain.
    fn from(batch: RecordBatch) -> Self {
        let (schema, columns, row_count) = batch.into_parts();
        Self { schema, columns: columns.into_iter().map(Vector::Plain).collect(), row_count }
    }
}

impl Vector {
    /// Returns the type of the decoded column.
    pub fn get_data_type(&self) -> &DataType {
        match self {
            Self::Coded(vector) => &vector.data_type,
            Self::Plain(array) => array.data_type(),
        }
    }

    /// Returns this vector, with codes if its values have a compact form.
    pub fn encode_values(&self) -> Self {
        match self {
            Self::Plain(array) => Self::from_array(array),
            Self::Coded(_) => self.clone(),
        }
    }

    /// Makes the rows NULL where `validity` is false.
    pub fn clear_rows(self, validity: &[bool]) -> Result<Self> {
        Ok(match self {
            Self::Coded(vector) => Self::Coded(vector.clear_rows(validity)),
            Self::Plain(array) => Self::Plain(nullif(&array, &(!&pack_mask(validity)).into())?),
        })
    }

    /// Returns `row_count` rows from `start` on, without copying them.
    pub fn slice_rows(&self, start: usize, row_count: usize) -> Self {
        let vector = match self {
            Self::Plain(array) => return Self::Plain(array.slice(start, row_count)),
            Self::Coded(vector) => vector,
        };
        let codes = match &vector.codes {
            Codes::U8(codes) => Codes::U8(codes.slice(start, row_count)),
            Codes::U16(codes) => Codes::U16(codes.slice(start, row_count)),
            Codes::U32(codes) => Codes::U32(codes.slice(start, row_count)),
            Codes::U64(codes) => Codes::U64(codes.slice(start, row_count)),
        };
        let values = match &vector.values {
            Values::Floats(floats) => Values::Floats(floats.slice(start, row_count)),
            values => values.clone(),
        };
        Self::Coded(CodedVector { codes, values, data_type: vector.data_type.clone(), ..*vector })
    }
}
