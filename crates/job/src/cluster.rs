//! The `[cluster]` and `[plan]` tables. Nothing here changes a bit of the result.

use serde::{Deserialize, Serialize};

/// The `[cluster]` table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClusterSpec {
    /// How many nodes there are in all.
    pub nodes: Option<u32>,
    /// How many machines they are spread over.
    pub machines: Option<u32>,
}

/// The `[plan]` table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PlanSpec {
    /// Pins the number of partitions.
    pub partitions: Option<u32>,
    /// Pins the number of stages.
    pub stages: Option<u32>,
}
