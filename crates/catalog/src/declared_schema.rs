//! The columns that a Hive or a Delta table declares. Its files have them under their physical names.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::compute::kernels::cast_utils::{parse_decimal, string_to_datetime};
use arrow::datatypes::{DataType, Decimal128Type, Field, Schema, SchemaRef};
use chrono::{NaiveDate, Utc};
use datafusion::parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use rustc_hash::FxHashMap;
use shoal_core::Result;
use shoal_scan::{Constant, MappedField, PADDED_KEY, ScanSpec, get_field_id};
use shoal_sql::names::COMMENT_KEY;

use crate::create_unsupported_error;
use crate::iceberg::PartitionField;
use crate::pruning::{BoundsIndexBuilder, Dimension};

/// A column or a field of a struct.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct DeclaredField {
    pub name: String,
    pub physical_name: String,
    /// The ID in data files. A field without one is numbered by its position.
    pub id: Option<i32>,
    pub comment: Option<String>,
    /// The value in the rows of a file that lacks the field, or its SQL if that cannot be evaluated.
    pub default: Option<Result<Constant, String>>,
    pub declared_type: DeclaredType,
}

impl DeclaredField {
    /// Converts the names of the field and of those below it.
    pub(crate) fn convert_to_lowercase(&mut self) {
        self.name = self.name.to_lowercase();
        self.physical_name = self.physical_name.to_lowercase();
        let mut types = vec![&mut self.declared_type];
        while let Some(declared_type) = types.pop() {
            match declared_type {
                DeclaredType::Struct(fields) => {
                    fields.iter_mut().for_each(Self::convert_to_lowercase)
                }
                DeclaredType::List(element) => types.push(element),
                DeclaredType::Map(children) => types.extend(&mut **children),
                _ => {}
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum DeclaredType {
    Primitive(DataType),
    /// `char(n)`: text, which some writers pad with spaces. It is read without them.
    Char,
    Struct(Vec<DeclaredField>),
    List(Box<Self>),
    /// The key and the value.
    Map(Box<[Self; 2]>),
    /// The type's name. Only a query that reads its column is refused.
    Unsupported(String),
}

pub(crate) struct PartitionColumn {
    pub id: i32,
    pub physical_name: String,
    pub data_type: DataType,
    pub is_padded: bool,
}

pub(crate) struct DeclaredSchema {
    /// Each column and each field of a struct is nullable, and has an ID.
    pub schema: SchemaRef,
    /// One entry for each column.
    pub mapping: Vec<MappedField>,
    pub partition_columns: Vec<PartitionColumn>,
    /// Whether files are matched by their own field IDs, and not by names.
    has_file_ids: bool,
    /// By the ID of a column, a type in it that cannot be read.
    unsupported_types: FxHashMap<i32, String>,
    /// The [`DeclaredField::default`] of each column that has one, by ID.
    defaults: BTreeMap<i32, Result<Constant, String>>,
}

#[derive(Default)]
struct Converter {
    last_id: i32,
    unsupported_type: Option<String>,
}

impl Converter {
    fn convert_field(&mut self, declared: &DeclaredField) -> (Field, MappedField) {
        self.last_id += 1;
        let id = declared.id.unwrap_or(self.last_id);
        let (mut field, MappedField { fields, .. }) =
            self.convert_child(&declared.name, &declared.declared_type);
        field.set_nullable(true);
        field.metadata_mut().insert(PARQUET_FIELD_ID_META_KEY.to_owned(), id.to_string());
        if let Some(comment) = &declared.comment {
            field.metadata_mut().insert(COMMENT_KEY.to_owned(), comment.clone());
        }
        let names = vec![declared.physical_name.clone()];
        (field, MappedField { field_id: Some(id), names, fields })
    }

    fn convert_child(&mut self, name: &str, declared: &DeclaredType) -> (Field, MappedField) {
        let (data_type, fields) = self.convert_type(declared);
        let mapping = MappedField { field_id: None, names: vec![name.to_owned()], fields };
        let mut field = Field::new(name, data_type, name != "key");
        if *declared == DeclaredType::Char {
            field.metadata_mut().insert(PADDED_KEY.to_owned(), String::new());
        }
        (field, mapping)
    }

    fn convert_type(&mut self, declared: &DeclaredType) -> (DataType, Vec<MappedField>) {
        match declared {
            DeclaredType::Primitive(data_type) => (data_type.clone(), Vec::new()),
            DeclaredType::Char => (DataType::Utf8View, Vec::new()),
            DeclaredType::Struct(children) => {
                let (fields, mapping): (Vec<_>, _) =
                    children.iter().map(|child| self.convert_field(child)).unzip();
                (DataType::Struct(fields.into()), mapping)
            }
            DeclaredType::List(element) => {
                let (element, mapping) = self.convert_child("element", element);
                (DataType::List(Arc::new(element)), vec![mapping])
            }
            DeclaredType::Map(types) => {
                let (key, key_mapping) = self.convert_child("key", &types[0]);
                let (value, value_mapping) = self.convert_child("value", &types[1]);
                let entries = Field::new_struct("key_value", vec![key, value], false);
                (DataType::Map(entries.into(), false), vec![key_mapping, value_mapping])
            }
            DeclaredType::Unsupported(name) => {
                self.unsupported_type = Some(name.clone());
                (DataType::Utf8View, Vec::new())
            }
        }
    }
}

impl DeclaredSchema {
    /// `partition_names` are names of `columns`. `table_name` is for error messages.
    pub(crate) fn new(
        table_name: &str,
        columns: &[DeclaredField],
        partition_names: &[&str],
    ) -> Result<Self> {
        let (mut fields, mut mapping) = (Vec::new(), Vec::new());
        let (mut converter, mut unsupported_types) = (Converter::default(), FxHashMap::default());
        for column in columns {
            let (field, entry) = converter.convert_field(column);
            unsupported_types.extend(entry.field_id.zip(converter.unsupported_type.take()));
            fields.push(field);
            mapping.push(entry);
        }
        let find_partition_column = |name: &&str| {
            let index = columns.iter().position(|it| it.name.eq_ignore_ascii_case(name));
            let is_primitive = |&index: &usize| {
                matches!(
                    columns[index].declared_type,
                    DeclaredType::Primitive(_) | DeclaredType::Char
                )
            };
            let found = index.filter(is_primitive).and_then(|index| {
                Some(PartitionColumn {
                    id: mapping[index].field_id?,
                    physical_name: columns[index].physical_name.clone(),
                    data_type: fields[index].data_type().clone(),
                    is_padded: columns[index].declared_type == DeclaredType::Char,
                })
            });
            found.ok_or_else(|| {
                let feature = format!("the partition column \"{name}\" without a primitive type");
                create_unsupported_error(table_name, feature)
            })
        };
        let defaults = columns.iter().zip(&mapping);
        Ok(Self {
            defaults: defaults.filter_map(|it| it.1.field_id.zip(it.0.default.clone())).collect(),
            partition_columns: partition_names
                .iter()
                .map(find_partition_column)
                .collect::<Result<_>>()?,
            has_file_ids: columns.iter().any(|it| it.id.is_some()),
            schema: Arc::new(Schema::new(fields)),
            mapping,
            unsupported_types,
        })
    }

    /// Tells `spec` where its columns are in files, and returns their IDs.
    pub(crate) fn prepare_scan(&self, spec: &mut ScanSpec) -> Result<Vec<i32>> {
        let ids = Vec::from_iter(spec.schema.fields().iter().filter_map(|it| get_field_id(it)));
        for (column, id) in spec.schema.fields().iter().zip(&ids) {
            if let Some(name) = self.unsupported_types.get(id) {
                let feature = format!("the type {name} in the column \"{}\"", column.name());
                return Err(create_unsupported_error(&spec.table_name, feature));
            }
        }
        spec.is_matched_by_name = !self.has_file_ids;
        spec.has_declared_types = true;
        for (&id, default) in self.defaults.iter().filter(|it| ids.contains(it.0)) {
            match default.clone() {
                Ok(value) => drop(spec.defaults.insert(id, value)),
                Err(sql) => drop(spec.unsupported_defaults.insert(id, sql)),
            }
        }
        let is_needed = |it: &&MappedField| {
            self.has_file_ids || it.field_id.is_some_and(|id| ids.contains(&id))
        };
        spec.name_mapping = self.mapping.iter().filter(is_needed).cloned().collect();
        Ok(ids)
    }

    pub(crate) fn is_partitioned_by(&self, field_id: i32) -> bool {
        self.partition_columns.iter().any(|column| column.id == field_id)
    }

    /// Records that all rows of `container` have those of the partition `values` that are known.
    pub(crate) fn index_partition<'a>(
        &self,
        index: &mut BoundsIndexBuilder,
        container: usize,
        values: impl Iterator<Item = Option<&'a Constant>>,
    ) {
        let columns = self.partition_columns.iter().zip(values);
        for (column, value) in columns.filter_map(|(column, value)| Some((column, value?))) {
            PartitionField::bind_identity(column.id, &column.data_type)
                .index_value(index, container, value);
        }
    }

    /// Returns the dimensions of [`Self::index_partition`], apart from those of the values.
    pub(crate) fn list_bucket_dimensions(&self) -> Vec<Dimension> {
        let columns = self.partition_columns.iter();
        let fields = columns.map(|it| PartitionField::bind_identity(it.id, &it.data_type));
        fields.filter_map(|field| field.get_bucket_dimension()).collect()
    }

    /// Returns those of a file's partition `values` whose columns have one of `ids`.
    pub(crate) fn select_constants(
        &self,
        values: &[Constant],
        ids: &[i32],
    ) -> Vec<(i32, Constant)> {
        let columns = self.partition_columns.iter().zip(values).filter(|it| ids.contains(&it.0.id));
        columns.map(|(column, value)| (column.id, value.clone())).collect()
    }
}

impl PartitionColumn {
    /// `text` is `None` for NULL. Returns `None` if it is not of the column's type.
    pub(crate) fn parse_value(&self, text: Option<&str>) -> Option<Constant> {
        let Some(text) = text else { return Some(Constant::Null) };
        parse_constant(
            if self.is_padded { text.trim_end_matches(' ') } else { text },
            &self.data_type,
        )
    }
}

/// A timestamp without an offset is in UTC.
pub(crate) fn parse_constant(text: &str, data_type: &DataType) -> Option<Constant> {
    let clear_nan_sign = |value: f64| if value.is_nan() { f64::NAN.abs() } else { value };
    Some(match *data_type {
        DataType::Boolean => Constant::Boolean(text.to_ascii_lowercase().parse().ok()?),
        DataType::Int32 => Constant::Integer(text.parse::<i32>().ok()?.into()),
        DataType::Int64 => Constant::Integer(text.parse().ok()?),
        DataType::Float32 => Constant::Float(clear_nan_sign(text.parse::<f32>().ok()?.into())),
        DataType::Float64 => Constant::Float(clear_nan_sign(text.parse().ok()?)),
        DataType::Decimal128(precision, scale) => {
            Constant::Decimal(parse_decimal::<Decimal128Type>(text, precision, scale).ok()?)
        }
        DataType::Date32 => {
            Constant::Integer(text.parse::<NaiveDate>().ok()?.to_epoch_days().into())
        }
        DataType::Timestamp(..) => {
            Constant::Integer(string_to_datetime(&Utc, text).ok()?.timestamp_micros())
        }
        DataType::Utf8View => Constant::String(text.to_owned()),
        DataType::BinaryView => Constant::Binary(text.into()),
        _ => return None,
    })
}

/// Parses `decimal(<precision>,<scale>)`, without spaces.
pub(crate) fn parse_decimal_type(name: &str) -> Option<DataType> {
    let arguments = name.strip_prefix("decimal(")?.strip_suffix(')')?;
    let (precision, scale) = arguments.split_once(',').unwrap_or((arguments, "0"));
    let (precision, scale): (u8, u8) = (precision.parse().ok()?, scale.parse().ok()?);
    ((1..=38).contains(&precision) && scale <= precision)
        .then_some(DataType::Decimal128(precision, scale as i8))
}
