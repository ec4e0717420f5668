//! The bindings of views, which are written once and never expire.

use serde::Serialize;
use serde::de::DeserializeOwned;
use shoal_core::Result;

use crate::codec::{decode_record, encode_record};
use crate::{Ledger, keys};

impl Ledger {
    /// Returns the binding of the view version that `hash` identifies.
    pub async fn read_view_binding<T: DeserializeOwned>(&self, hash: u128) -> Result<Option<T>> {
        let key = keys::format_view_binding(hash);
        self.store.get(&key, 0).await?.map(|it| Ok(decode_record(&key, &it)?.0)).transpose()
    }

    /// Stores `binding` as JSON unless `hash` has one, and returns the stored binding.
    pub async fn create_view_binding<T>(&self, hash: u128, binding: T) -> Result<T>
    where
        T: Serialize + DeserializeOwned,
    {
        let key = keys::format_view_binding(hash);
        let other = self.store.create(&key, encode_record(&binding, &[])).await?;
        other.map_or(Ok(binding), |it| Ok(decode_record(&key, &it)?.0))
    }
}
