//! A status as the page and the TensorBoard writer read it.

use swarmstep_node::Status;

/// The status, with each of its warnings as a sentence in `warning_texts`.
pub fn json_with_texts(status: &Status) -> String {
    let mut json = serde_json::json!(status);
    json["warning_texts"] = status.warnings.iter().map(ToString::to_string).collect();
    json.to_string()
}
