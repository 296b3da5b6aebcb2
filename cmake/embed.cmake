# Writes FOLDER.cpp, which defines FUNCTION to return the files in FOLDER. See web.cmake.
set(type.css "text/css; charset=utf-8")
set(type.html "text/html; charset=utf-8")
set(type.js "text/javascript; charset=utf-8")
set(type.svg "image/svg+xml")

# With its size, as the file may have zero bytes in it.
function(read_literal path result)
  file(READ ${path} bytes HEX)
  string(REGEX REPLACE "(..)" "\\\\x\\1" bytes "${bytes}")
  file(SIZE ${path} size)
  set(${result} "{\"${bytes}\", ${size}}" PARENT_SCOPE)
endfunction()

file(GLOB names RELATIVE ${FOLDER} ${FOLDER}/*)
foreach(name ${names})
  cmake_path(GET name EXTENSION LAST_ONLY extension)
  file(SHA1 ${FOLDER}/${name} hash)
  execute_process(COMMAND gzip --best --keep --no-name ${FOLDER}/${name} COMMAND_ERROR_IS_FATAL ANY)
  read_literal(${FOLDER}/${name} content)
  read_literal(${FOLDER}/${name}.gz gzipped)
  string(APPEND rows
         "{\"${name}\", \"${type${extension}}\", \"${hash}\", ${content}, ${gzipped}},\n")
endforeach()
file(WRITE ${FOLDER}.cpp "#include \"app/site/web_file.h\"
namespace convoy {
std::span<const WebFile> ${FUNCTION}() {
static constexpr WebFile kFiles[] = {\n${rows}};
return kFiles;
}
}
")
