//! The label of the rack that a node, master or worker stands in.

const MAX_BYTES: usize = 255;

#[derive(Debug, PartialEq, thiserror::Error)]
#[error("a rack's label takes at most {MAX_BYTES} bytes, with no control character and no space at either end")]
pub struct BadRack;

/// An empty label is none, since that is what a template gives for a machine that has no label.
pub fn parse_rack(label: &str) -> Result<Option<String>, BadRack> {
    if label.len() > MAX_BYTES || label.trim() != label || label.contains(char::is_control) {
        return Err(BadRack);
    }
    Ok(Some(label.to_owned()).filter(|label| !label.is_empty()))
}
