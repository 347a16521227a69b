//! `list`: one line for each entry, with its size in bytes, a tab, and its path.

use std::{
    collections::VecDeque,
    ffi::OsString,
    io::{self, BufWriter, Write},
};

use anyhow::{Result, bail};
use shelf_format::{
    folder::{join, split},
    printable::printable,
};

use super::fetch::{read_link, within};
use crate::{
    commands::HomeArg,
    control::{Connection, Reply, Request, Row, UNEXPECTED},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    home: HomeArg,
    /// List only what is directly inside this subfolder or zip. The top is .
    #[arg(long = "in", value_name = "PATH", allow_hyphen_values = true)]
    inside: Option<OsString>,
}

pub fn run(args: Args) -> Result<()> {
    let home = args.home.locate()?;
    let link = read_link(&home)?;
    let inside = args.inside.map(|typed| within(&link.path, "--in", typed)).transpose()?;
    let key = link.expose_text();
    let is_shallow = inside.is_some();
    let mut connection = Connection::open(&home, &Request::List { key, inside })?;
    let mut lines =
        Lines { out: BufWriter::new(io::stdout().lock()), is_shallow, open: Vec::new() };
    let written = loop {
        match connection.next(drop)? {
            Reply::Rows(rows) => match lines.add_page(rows) {
                Ok(()) => {}
                failed => break failed,
            },
            Reply::Listed(None) => break lines.write_up_to(None),
            Reply::Listed(Some(file)) => break write_row(&mut lines.out, &file),
            _ => bail!(UNEXPECTED),
        }
    };
    match written.and_then(|()| lines.out.flush()) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// Takes rows folder by folder, and writes what a subfolder holds right after its own line.
struct Lines<W> {
    out: W,
    /// Whether the rows are those of one folder alone.
    is_shallow: bool,
    /// The folders on the way to the latest row, each with the names that it has yet to write.
    open: Vec<(Vec<u8>, VecDeque<Row>)>,
}

impl<W: Write> Lines<W> {
    /// Writes at once what no subfolder's rows could come before.
    fn add_page(&mut self, rows: Vec<Row>) -> io::Result<()> {
        rows.into_iter().try_for_each(|row| self.add(row))?;
        while let Some((folder, rows)) = self.open.last_mut()
            && let Some(row) = rows.pop_front_if(|row| row.size.is_some() || self.is_shallow)
        {
            write_row(&mut self.out, &Row { path: join(folder, &row.path), ..row })?;
        }
        self.out.flush()
    }

    fn add(&mut self, row: Row) -> io::Result<()> {
        let (parent, name) = split(&row.path);
        let row = Row { path: name.into(), size: row.size };
        match self.open.last_mut() {
            Some((folder, rows)) if folder == parent => rows.push_back(row),
            _ => {
                self.write_up_to(Some(parent))?;
                self.open.push((parent.into(), [row].into()));
            }
        }
        Ok(())
    }

    fn write_up_to(&mut self, last: Option<&[u8]>) -> io::Result<()> {
        while let Some((folder, rows)) = self.open.last_mut() {
            let Some(mut row) = rows.pop_front() else {
                self.open.pop();
                continue;
            };
            row.path = join(folder, &row.path);
            write_row(&mut self.out, &row)?;
            if last == Some(&row.path) {
                break;
            }
        }
        Ok(())
    }
}

fn write_row(out: &mut impl Write, row: &Row) -> io::Result<()> {
    match (row.size, printable(&row.path)) {
        (Some(size), path) => writeln!(out, "{size}\t{path}"),
        (None, path) => writeln!(out, "-\t{path}/"),
    }
}
