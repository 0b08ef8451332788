//! Overlays with a layer on the volume.

pub mod overlay_copies;
pub mod overlays;
