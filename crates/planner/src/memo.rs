//! A cache that threads share.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Mutex};

use stratum_base::{lock, progress};

/// Results that are dear to compute, by what they depend on.
pub(crate) struct Memo<K, V>(Mutex<HashMap<K, Arc<V>>>);

impl<K, V> Default for Memo<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Eq + Hash, V> Memo<K, V> {
    pub fn get(&self, key: K, compute: impl FnOnce(&K) -> V) -> Arc<V> {
        let Ok(value) = self.try_get::<std::convert::Infallible>(key, |key| Ok(compute(key)));
        value
    }

    pub fn try_get<E>(&self, key: K, compute: impl FnOnce(&K) -> Result<V, E>) -> Result<Arc<V>, E> {
        if let Some(value) = lock(&self.0).get(&key) {
            return Ok(value.clone());
        }
        let value = Arc::new(compute(&key)?);
        progress::note();
        Ok(lock(&self.0).entry(key).or_insert(value).clone())
    }
}
