//! `server unit` and `steward unit`: a systemd unit that an ordinary user can install.

use std::{env, path::Path};

use anyhow::{Context, Result};

/// `role` is the command that runs from `folder`: `server` or `steward`.
pub fn text(role: &str, folder: &Path) -> Result<String> {
    let folder = std::path::absolute(folder).context("cannot find the folder's full path")?;
    let program = env::current_exe().context("cannot find this program's own file")?;
    // systemd expands variables in a command's arguments, and not in its program.
    let (program, dir) = (quoted(&program)?, quoted(&folder)?.replace('$', "$$"));
    Ok(format!(include_str!("unit.service.in"), role = role, program = program, dir = dir))
}

fn quoted(path: &Path) -> Result<String> {
    let text = path.to_str().filter(|text| !text.contains(char::is_control));
    let text = text.with_context(|| format!("systemd cannot take the path {path:?}. Rename it"))?;
    Ok(format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\"").replace('%', "%%")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_stays_one_argument() {
        assert_eq!(quoted(Path::new(r#"/a b/"c"\%h"#)).unwrap(), r#""/a b/\"c\"\\%%h""#);
        assert!(quoted(Path::new("/a\nExecStartPre=/b")).is_err());
    }
}
