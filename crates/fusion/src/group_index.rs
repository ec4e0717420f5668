//! Finds the group of each row of some Arrow arrays.

use std::iter::zip;

use arrow::array::{ArrayRef, Int64Array};
use arrow::compute::take;
use arrow::datatypes::DataType;
use datafusion::common::Result;
use shoal_vector::{KeyTable, decode_integer_keys, encode_integer_keys};

use crate::dictionary::Dictionary;

/// Numbers the distinct rows of its keys from 0, in order of appearance.
pub struct GroupIndex {
    keys: Vec<KeyColumn>,
    table: KeyTable,
}

struct KeyColumn {
    data_type: DataType,
    /// It numbers the values, once one has occurred that no integer represents.
    dictionary: Option<Dictionary>,
}

impl GroupIndex {
    /// Returns an index without groups.
    pub fn new(key_types: impl IntoIterator<Item = DataType>) -> Self {
        let create_key = |data_type| KeyColumn { data_type, dictionary: None };
        let keys: Vec<_> = key_types.into_iter().map(create_key).collect();
        Self { table: KeyTable::new(keys.len()), keys }
    }

    /// Returns the number of distinct rows.
    pub fn get_group_count(&self) -> usize {
        self.table.get_group_count()
    }

    /// Returns the size of the table and the dictionaries.
    pub fn get_memory_bytes(&self) -> usize {
        let dictionaries = self.keys.iter().flat_map(|key| &key.dictionary);
        self.table.get_memory_bytes()
            + dictionaries.map(Dictionary::get_memory_bytes).sum::<usize>()
    }

    /// Returns the group of each of the `row_count` rows of `columns`.
    pub fn assign_groups(&mut self, columns: &[ArrayRef], row_count: usize) -> Result<Vec<u32>> {
        let encode_column = |(key, column): (&KeyColumn, &ArrayRef)| {
            key.dictionary.is_none().then(|| encode_integer_keys(column))?
        };
        let integers: Vec<_> = zip(&self.keys, columns).map(encode_column).collect();
        if zip(&self.keys, &integers).any(|(key, it)| it.is_none() && key.dictionary.is_none()) {
            let group_count = self.get_group_count();
            let known_keys = (group_count > 0).then(|| self.take_keys()).transpose()?;
            for (key, _) in zip(&mut self.keys, &integers).filter(|(_, it)| it.is_none()) {
                key.dictionary = Some(Dictionary::new(&key.data_type)?);
            }
            if let Some(known_keys) = known_keys {
                self.assign_groups(&known_keys, group_count)?;
            }
        }
        let mut keys = Vec::new();
        for ((key, column), integers) in zip(&mut self.keys, columns).zip(integers) {
            keys.extend(integers);
            if let Some(dictionary) = &mut key.dictionary {
                let ids = dictionary.intern_values(column)?;
                keys.push(ids.into_iter().map(|id| id as i64).collect());
            }
        }
        Ok(self.table.assign_groups(&keys, row_count))
    }

    /// Removes all groups, of which there must be some, and returns their keys.
    pub fn take_keys(&mut self) -> Result<Vec<ArrayRef>> {
        let table = std::mem::replace(&mut self.table, KeyTable::new(self.keys.len()));
        let decode_column = |(key, integers): (&mut KeyColumn, Vec<i64>)| {
            Ok(match key.dictionary.take() {
                Some(dictionary) => {
                    take(&dictionary.into_values()?, &Int64Array::from(integers), None)?
                }
                None => decode_integer_keys(&integers, &key.data_type)?,
            })
        };
        zip(&mut self.keys, table.list_keys()).map(decode_column).collect()
    }
}
