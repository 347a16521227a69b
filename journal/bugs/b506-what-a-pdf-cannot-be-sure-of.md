# B506, B375, B385, B430: forms, page trees, numbers and layers in a PDF

**B506.** A form with `NeedAppearances` showed its old picture, 40,000, where its value was 95,000.

| Option | Why not, or why |
|---|---|
| Distrust every picture in such a form | It throws away the right ones too, with their combs and alignment |
| Blank the picture in the excerpt | It cannot reach a file that is drawn whole because its index is wrong |
| **Read the pictures' text, and compare it with the value** | Where they differ, the field's area comes from a second drawing without annotations, and the browser sets the value in any script |

That also catches a stale picture without the flag, an emptied field, and a tick that contradicts its value. Without the flag viewers differ, so the page warns too.
A field with a script is compared only under the flag, since "$40,000.00" is a fair picture of 40000.

**B375.** A list with as many kids as pages can hide an empty node and a large one. Only reading every kid on one side proves a page's number, and in a scan each costs a piece: a second on `reader`.
The index says where the kids lie, so we now read as many as fit in eight pieces, where it was eight kids. Past that the page says that its number is not checked, and offers to check.
A story that has arrived is always checked. A list whose count is not its kids' sum hid or repeated pages, and now has the file drawn whole.
The count of a node that is passed over is still believed.

**B385.** The known case, `--5` in a path, was admitted. Its kind was worse: in `cm`, `Td` or a colour the instruction was skipped with no notice.
Such numbers are now replaced in the excerpt, the page is drawn to its end, and it warns. The identity crypt filter keeps a mended stream readable in an encrypted file, by the library's source; no such file was tried.

**B430.** The renderer reads no expression of visibility. Each is replaced in the excerpt by its outcome. One that is unsound, is no object of its own, or rests on a layer whose `ViewState` contradicts the default, brings a warning.

**False alarms.** Three pages of each of 172 PDFs, mostly manuals made by TeX, were drawn before and after. Only the stale form's picture changed in size, no page gained a warning, none was unchecked, and both fetched 3,973 pieces.
No real scan, and no form from an office program, was among them.

**Forms from LibreOffice,** tried afterwards by a model tester, all ask to be redrawn and have blank pictures. Text typed over an empty field was taken for its old picture and erased, and so was a line that struck a value out, with no warning.
The renderer cannot leave out one annotation. So a field that shares its place is judged by its own picture, is blanked only if that has text, and brings a warning if it differs.
On a turned page a value was squeezed across its field until it could not be read. It now turns too.
