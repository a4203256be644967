# Runs at an install. In the pages under ${manual}, a link to what is not installed becomes its path.
file(GLOB_RECURSE pages ${manual}/*.md)
foreach(page ${pages})
  file(READ ${page} text)
  string(REPLACE "](LICENSE)" "](copyright)" text "${text}")
  string(REGEX REPLACE
         "!?\\[([^]]*)\\]\\((\\.\\./)*((benchmarks|journal|packaging|sim|src|tests|tools|Containerfile|CONTRIBUTING\\.md)(/[^)#]*)?)(#[^)]*)?\\)"
         "\\1 (`\\3` in the source)" text "${text}")
  file(WRITE ${page} "${text}")
endforeach()
