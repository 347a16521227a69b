//! Photoshop documents.

use crate::{
    input::{Input, Result},
    metadata::photoshop,
    scan::Scan,
};

/// Checks a file: a header, a palette, resources, layers, then the merged picture.
pub fn scan(mut input: Input, scan: &mut Scan) -> Result {
    input.split(26)?;
    let mut section = || input.be(4).and_then(|len| input.split(len));
    section()?;
    photoshop::resources(section()?, scan)?;
    scan.unknown("layers", section()?);
    Ok(())
}
