//! Which elements may show nothing. Any other that stands among text or shapes, and of which the
//! readers make nothing, gets a mark: a program may draw something there.

/// Whether Word or PowerPoint may draw something for `child`.
pub fn may_draw_in_ooxml(parent: &str, child: &str) -> bool {
    const HOLDERS: &str = "body tc p r hyperlink sdtContent ins spTree grpSp graphicData";
    // Containers, whose own content is judged, and then what is known to draw nothing.
    const SILENT: &str = "p r t delText tbl tr tc ins del moveTo moveFrom hyperlink smartTag sdt \
        customXml fldSimple fld ruby dir bdo AlternateContent drawing pict sp cxnSp pic grpSp \
        graphicFrame wsp wgp wpc oMath oMathPara txBody \
        instrText delInstrText fldChar fldData proofErr lastRenderedPageBreak softHyphen tab ptab br \
        cr footnoteReference endnoteReference commentReference separator continuationSeparator extLst";
    let is_setting_or_edge = ["Pr", "Ref", "Start", "End"].iter().any(|it| child.ends_with(it));
    is_among(parent, HOLDERS) && !is_setting_or_edge && !is_among(child, SILENT)
}

/// The same for OpenDocument.
pub fn may_draw_in_odf(parent: &str, child: &str) -> bool {
    const HOLDERS: &str = "p h span a page g";
    const SILENT: &str = "span a g frame s tab line-break soft-page-break number meta ruby note \
        notes annotation change forms par seq animations title desc layer-set event-listeners \
        glue-point page-thumbnail hidden-paragraph hidden-text variable-set text-input \
        content-control control sheet-name file-name page-number page-count date time";
    let is_edge = child.contains("mark") || child.ends_with("-start") || child.ends_with("-end");
    is_among(parent, HOLDERS) && !is_edge && !is_among(child, SILENT)
}

fn is_among(name: &str, names: &str) -> bool {
    names.split(' ').any(|it| it == name)
}
